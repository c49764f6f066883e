//! Binds the API's socket. A node without a configured port keeps the one of its first start, so
//! that an open wallet page finds it again after a restart.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use meshpay_runtime::Home;
use tokio::net::TcpListener;

/// Below the ports of outgoing connections, which could take one while the node is down.
const PORTS: Range<u16> = 20_000..32_768;
const PORT_ATTEMPT_COUNT: usize = 16;

/// Binds `address`, and returns the listener with its actual address.
pub(crate) async fn bind_api(
    home: &Home,
    address: SocketAddr,
) -> io::Result<(TcpListener, SocketAddr)> {
    if address.port() != 0 {
        return Ok((TcpListener::bind(address).await?, address));
    }
    // An unreadable file only costs the page its connection.
    let previous_port = home.read_api_port().ok().flatten();
    let random_ports = (0..PORT_ATTEMPT_COUNT).map(|_| rand::random_range(PORTS));
    let ports = previous_port.into_iter().chain(random_ports).chain([0]);
    let candidates: Vec<_> = ports.map(|port| SocketAddr::new(address.ip(), port)).collect();
    let listener = TcpListener::bind(&candidates[..]).await?;
    let address = listener.local_addr()?;
    if previous_port != Some(address.port()) {
        if let Some(previous_port) = previous_port {
            tracing::warn!(previous_port, "the API's port is taken; run `meshpay wallet` again");
        }
        if let Err(cause) = home.write_api_port(address.port()) {
            tracing::warn!(%cause, "the API's port will change at the next start");
        }
    }
    Ok((listener, address))
}
