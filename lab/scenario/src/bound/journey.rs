//! Earliest store-and-carry journeys over the links of a time window.

use rayon::prelude::*;

use super::queue::ArrivalQueue;
use crate::NodeId;

/// A latest-departure search is an earliest-arrival search in which time `t` is `MIRROR_US - t`.
const MIRROR_US: u64 = 1 << 62;

/// The shortest time bucket of a [`LinkIndex`].
const MIN_BUCKET_US: u64 = 16_000_000;
/// Longer windows get longer buckets.
const MAX_BUCKET_COUNT: u64 = 1024;

/// The arrival time at a node that was not reached.
pub(super) const NEVER_US: u64 = u64::MAX;

/// Converts between forward and mirrored time. Maps [`NEVER_US`] to `None`.
pub(super) fn mirror_time(time_us: u64) -> Option<u64> {
    MIRROR_US.checked_sub(time_us)
}

/// The time that a message takes over an ordinary link, and over a link of the backbone.
pub(super) type FlightUs = [u64; 2];

/// A link that carries a message whose whole flight lies in `first_us..=last_us`.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub first_us: u64,
    pub last_us: u64,
    pub nodes: [NodeId; 2],
    pub is_backbone: bool,
}

impl Link {
    pub fn mirror_times(&self) -> Self {
        Self { first_us: MIRROR_US - self.last_us, last_us: MIRROR_US - self.first_us, ..*self }
    }
}

/// The other end of a link.
#[derive(Clone, Copy, Default)]
struct Neighbor {
    first_us: u64,
    last_us: u64,
    node: NodeId,
    is_backbone: bool,
}

/// The links that overlap one stretch of time.
struct Bucket {
    /// Per node, the index of its first neighbor; then their total count.
    offsets: Vec<u32>,
    neighbors: Vec<Neighbor>,
    /// The links that come up in this bucket, and their ends apart, for a fast scan.
    new_links: Vec<Link>,
    new_ends: Vec<[NodeId; 2]>,
}

impl Bucket {
    fn new(node_count: usize, start_us: u64, links: &[&Link]) -> Self {
        let mut offsets = vec![0u32; node_count + 1];
        for node in links.iter().flat_map(|link| link.nodes) {
            offsets[node as usize] += 1;
        }
        for node in 0..node_count {
            offsets[node + 1] += offsets[node];
        }
        let mut neighbors = vec![Neighbor::default(); 2 * links.len()];
        for &&Link { first_us, last_us, nodes: [node_a, node_b], is_backbone } in links {
            for (owner, node) in [(node_a as usize, node_b), (node_b as usize, node_a)] {
                offsets[owner] -= 1;
                neighbors[offsets[owner] as usize] =
                    Neighbor { first_us, last_us, node, is_backbone };
            }
        }
        let new_links: Vec<_> =
            links.iter().filter(|link| link.first_us >= start_us).map(|link| **link).collect();
        let new_ends = new_links.iter().map(|link| link.nodes).collect();
        Self { offsets, neighbors, new_links, new_ends }
    }

    fn get_neighbors(&self, node: NodeId) -> &[Neighbor] {
        let node = node as usize;
        &self.neighbors[self.offsets[node] as usize..self.offsets[node + 1] as usize]
    }
}

/// The links of a time window, by time bucket and node.
pub(super) struct LinkIndex {
    start_us: u64,
    bucket_us: u64,
    buckets: Vec<Bucket>,
}

impl LinkIndex {
    /// Indexes `links` for searches within `start_us..=last_us`.
    pub fn new(node_count: usize, links: &[Link], start_us: u64, last_us: u64) -> Self {
        let bucket_us = MIN_BUCKET_US.max((last_us - start_us) / MAX_BUCKET_COUNT);
        let get_bucket = |time_us: u64| (time_us.clamp(start_us, last_us) - start_us) / bucket_us;
        let mut members = vec![Vec::new(); get_bucket(last_us) as usize + 1];
        for link in links.iter().filter(|link| link.first_us <= last_us && link.last_us >= start_us)
        {
            for bucket in get_bucket(link.first_us)..=get_bucket(link.last_us) {
                members[bucket as usize].push(link);
            }
        }
        let buckets = members.into_par_iter().enumerate().map(|(bucket, links)| {
            Bucket::new(node_count, start_us + bucket as u64 * bucket_us, &links)
        });
        Self { start_us, bucket_us, buckets: buckets.collect() }
    }
}

/// When a message reaches a node, and over how many radio links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Arrival {
    pub time_us: u64,
    pub node: NodeId,
    pub link_count: u32,
}

/// A time-dependent Dijkstra search with reusable buffers. It scans a node's links only in the
/// bucket in which it reaches the node, and after that only the links that come up.
pub(super) struct JourneySearch<'a> {
    index: &'a LinkIndex,
    /// Final for the nodes that the search has reported, and upper bounds for the others.
    pub arrival_times_us: Vec<u64>,
    link_counts: Vec<u32>,
    is_settled: Vec<bool>,
    queue: ArrivalQueue,
}

impl<'a> JourneySearch<'a> {
    pub fn new(index: &'a LinkIndex, node_count: usize) -> Self {
        Self {
            index,
            arrival_times_us: vec![NEVER_US; node_count],
            link_counts: vec![0; node_count],
            is_settled: vec![false; node_count],
            queue: ArrivalQueue::default(),
        }
    }

    /// Reports each node that the `sources` reach by `limit_us` to `visit`, earliest first, and
    /// returns the arrival at which `visit` stops the search. Each link takes `flight_us`.
    pub fn run_search(
        &mut self,
        sources: impl IntoIterator<Item = Arrival>,
        flight_us: FlightUs,
        limit_us: u64,
        mut visit: impl FnMut(Arrival) -> Step,
    ) -> Option<Arrival> {
        self.arrival_times_us.fill(NEVER_US);
        self.is_settled.fill(false);
        self.queue.clear();
        for source in sources.into_iter().filter(|source| source.time_us <= limit_us) {
            self.add_arrival(source, false);
        }
        let LinkIndex { start_us, bucket_us, buckets } = self.index;
        let (first_us, _) = self.queue.peek()?;
        let first_bucket = (first_us - start_us) / bucket_us;
        let last_bucket = (limit_us - start_us) / bucket_us;
        for (number, bucket) in (first_bucket..=last_bucket).zip(&buckets[first_bucket as usize..])
        {
            if number > first_bucket {
                self.scan_new_links(bucket, flight_us, limit_us);
            }
            let end_us = start_us + (number + 1) * bucket_us;
            while let Some(arrival) = self.pop_arrival(end_us) {
                match visit(arrival) {
                    Step::Stop => return Some(arrival),
                    Step::Prune => {}
                    Step::Expand => {
                        self.is_settled[arrival.node as usize] = true;
                        for neighbor in bucket.get_neighbors(arrival.node) {
                            self.cross_link(arrival, neighbor, flight_us, limit_us);
                        }
                    }
                }
            }
        }
        None
    }

    /// Returns the earliest arrival at a node that satisfies `is_target`.
    pub fn find_arrival(
        &mut self,
        source: Arrival,
        flight_us: FlightUs,
        limit_us: u64,
        is_target: impl Fn(NodeId) -> bool,
    ) -> Option<Arrival> {
        let visit =
            |arrival: Arrival| if is_target(arrival.node) { Step::Stop } else { Step::Expand };
        self.run_search([source], flight_us, limit_us, visit)
    }

    fn scan_new_links(&mut self, bucket: &Bucket, flight_us: FlightUs, limit_us: u64) {
        for (ends, link) in bucket.new_ends.iter().zip(&bucket.new_links) {
            let is_settled = ends.map(|node| self.is_settled[node as usize]);
            if is_settled[0] != is_settled[1] {
                let (from, node) =
                    (ends[usize::from(is_settled[1])], ends[usize::from(is_settled[0])]);
                let link_count = self.link_counts[from as usize];
                let holder = Arrival { time_us: link.first_us, node: from, link_count };
                let Link { first_us, last_us, is_backbone, .. } = *link;
                let neighbor = Neighbor { first_us, last_us, node, is_backbone };
                self.cross_link(holder, &neighbor, flight_us, limit_us);
            }
        }
    }

    fn cross_link(
        &mut self,
        holder: Arrival,
        neighbor: &Neighbor,
        flight_us: FlightUs,
        limit_us: u64,
    ) {
        let time_us =
            holder.time_us.max(neighbor.first_us) + flight_us[usize::from(neighbor.is_backbone)];
        if time_us <= neighbor.last_us.min(limit_us) {
            let link_count = holder.link_count + 1;
            let is_immediate = neighbor.first_us < holder.time_us && !neighbor.is_backbone;
            self.add_arrival(Arrival { time_us, node: neighbor.node, link_count }, is_immediate);
        }
    }

    /// `is_immediate` means one ordinary flight after the arrival that was removed from the queue last.
    fn add_arrival(&mut self, arrival: Arrival, is_immediate: bool) {
        let node = arrival.node as usize;
        if arrival.time_us < self.arrival_times_us[node] {
            self.arrival_times_us[node] = arrival.time_us;
            self.link_counts[node] = arrival.link_count;
            let entry = (arrival.time_us, arrival.node);
            if is_immediate { self.queue.push_ascending(entry) } else { self.queue.push(entry) }
        }
    }

    /// Removes the earliest current queue entry, if it is before `end_us`.
    fn pop_arrival(&mut self, end_us: u64) -> Option<Arrival> {
        loop {
            self.queue.peek().filter(|(time_us, _)| *time_us < end_us)?;
            let (time_us, node) = self.queue.pop()?;
            if time_us == self.arrival_times_us[node as usize] {
                return Some(Arrival {
                    time_us,
                    node,
                    link_count: self.link_counts[node as usize],
                });
            }
        }
    }
}

/// What a search does with a node that it has reached.
pub(super) enum Step {
    /// Passes the message on.
    Expand,
    /// Goes on without this node.
    Prune,
    /// Ends the search.
    Stop,
}
