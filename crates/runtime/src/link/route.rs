//! Asks the kernel's routing table which interface it would use. No datagram leaves the device.

use std::net::Ipv4Addr;

/// Returns the index of the interface through which the kernel sends to `destination`. Returns `None`
/// if there is no route, or the system does not tell.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) fn find_route_interface(destination: Ipv4Addr) -> Option<u32> {
    use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

    // See rtnetlink(7).
    const RTM_NEWROUTE: u16 = 24;
    const RTM_GETROUTE: u16 = 26;
    const NLM_F_REQUEST: u16 = 1;
    const RTA_DST: u16 = 1;
    const RTA_OIF: u16 = 4;
    const AF_INET: u8 = 2;
    /// A `nlmsghdr` and a `rtmsg`.
    const HEADER_BYTES: usize = 28;
    const ATTRIBUTE_BYTES: u16 = 8;

    let request = [
        &(HEADER_BYTES as u32 + u32::from(ATTRIBUTE_BYTES)).to_ne_bytes()[..],
        &RTM_GETROUTE.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        // The sequence number and the port id.
        &[0; 8],
        // The family and the prefix length, then ten unused bytes.
        &[AF_INET, 32],
        &[0; 10],
        &ATTRIBUTE_BYTES.to_ne_bytes(),
        &RTA_DST.to_ne_bytes(),
        &destination.octets(),
    ];
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket =
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None).ok()?;
    // The kernel queues its answer before this call returns.
    rustix::net::send(&socket, &request.concat(), SendFlags::empty()).ok()?;
    let mut buffer = [0; 1024];
    let (length, _) = rustix::net::recv(&socket, &mut buffer[..], RecvFlags::empty()).ok()?;
    let read_u16 =
        |bytes: &[u8], offset| Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?));
    let reply = Some(&buffer[..length]).filter(|it| read_u16(it, 4) == Some(RTM_NEWROUTE))?;
    let mut attributes = reply.get(HEADER_BYTES..)?;
    while read_u16(attributes, 2)? != RTA_OIF {
        let size_bytes = usize::from(read_u16(attributes, 0)?).max(4).next_multiple_of(4);
        attributes = attributes.get(size_bytes..)?;
    }
    Some(u32::from_ne_bytes(*attributes[4..].first_chunk()?))
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(super) fn find_route_interface(_destination: Ipv4Addr) -> Option<u32> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn loopback_address_is_routed_through_the_loopback_interface() {
        let interfaces = if_addrs::get_if_addrs().unwrap();
        let loopback = interfaces.iter().find(|interface| interface.is_loopback()).unwrap();
        let index = find_route_interface(Ipv4Addr::new(127, 0, 0, 2));
        assert_eq!(index, Some(loopback.index.unwrap()));
    }
}
