//! The priority queue of Dial's variant of Dijkstra's algorithm.

const BUCKET_COUNT: usize = 256;
const END: u32 = u32::MAX;

/// A monotone priority queue. A pushed distance must exceed the last popped one by less than
/// [`BUCKET_COUNT`], which holds for edge costs of one byte.
pub(super) struct BucketQueue {
    /// The first entry of each distance, modulo [`BUCKET_COUNT`].
    heads: [u32; BUCKET_COUNT],
    /// Each value, and the next entry of its bucket.
    entries: Vec<(u16, u32)>,
    distance: u16,
    length: usize,
}

impl BucketQueue {
    pub fn new(capacity: usize) -> Self {
        Self {
            heads: [END; BUCKET_COUNT],
            entries: Vec::with_capacity(2 * capacity),
            distance: 0,
            length: 0,
        }
    }

    pub fn push(&mut self, distance: u16, value: u16) {
        let head = &mut self.heads[usize::from(distance) % BUCKET_COUNT];
        let next = std::mem::replace(head, self.entries.len() as u32);
        self.entries.push((value, next));
        self.length += 1;
    }

    /// The lowest distance and one of its values.
    pub fn pop(&mut self) -> Option<(u16, u16)> {
        self.length = self.length.checked_sub(1)?;
        loop {
            let head = &mut self.heads[usize::from(self.distance) % BUCKET_COUNT];
            if let Some(&(value, next)) = self.entries.get(*head as usize) {
                *head = next;
                return Some((self.distance, value));
            }
            self.distance += 1;
        }
    }
}
