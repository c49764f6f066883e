//! A HyperLogLog sketch of the number of channels in the town.
//!
//! The census in a table counts only the nodes of that table, which is enough where a few hubs hold
//! most channels. The sketch covers any graph. A node with `n` channels inserts `n` items that
//! depend only on its address, so a channel that replaces a closed one adds nothing.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

const REGISTER_COUNT: usize = 128;
/// Serde encodes arrays of at most this length.
const ROW_LENGTH: usize = 32;
/// HyperLogLog's bias correction for [`REGISTER_COUNT`].
const BIAS_CORRECTION: f64 = 0.715;
/// The standard error is 9.2%, so this factor is 5.5 standard deviations below the estimate.
const SAFETY_FACTOR: f64 = 0.6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch([[u8; ROW_LENGTH]; REGISTER_COUNT / ROW_LENGTH]);

impl Sketch {
    /// The sketch of the `degree` channel ends of the node with `key`.
    pub fn from_node(key: u64, degree: usize) -> Self {
        let (mut sketch, mut random) = (Self::default(), ChaCha8Rng::seed_from_u64(key));
        for _ in 0..degree {
            let [index_bits, rank_bits]: [u32; 2] = [random.random(), random.random()];
            let register = &mut sketch.0.as_flattened_mut()[index_bits as usize % REGISTER_COUNT];
            *register = (*register).max(rank_bits.leading_zeros() as u8 + 1);
        }
        sketch
    }

    /// Adds the items of `other`, and returns whether a register changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        let previous = *self;
        for (register, &offered) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened())
        {
            *register = offered.max(*register);
        }
        *self != previous
    }

    /// Increases with every change.
    pub fn get_version(&self) -> u16 {
        self.0.as_flattened().iter().copied().map(u16::from).sum()
    }

    /// A lower bound, with high probability, of a channel count above 200.
    pub fn estimate_min_channel_count(&self) -> usize {
        let weights = self.0.as_flattened().iter().map(|&rank| 1.0 / (1u64 << rank.min(33)) as f64);
        let end_count = BIAS_CORRECTION * REGISTER_COUNT.pow(2) as f64 / weights.sum::<f64>();
        (SAFETY_FACTOR * end_count / 2.0) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_is_below_the_channel_count_and_above_two_fifths_of_it() {
        for town_index in 0..200 {
            let node_count = 200 + 20 * town_index;
            let mut sketch = Sketch::default();
            for node in 0..node_count {
                sketch.merge(&Sketch::from_node(town_index << 32 | node, 4));
            }
            let channel_count = 2 * node_count as usize;
            let estimate = sketch.estimate_min_channel_count();
            assert!((channel_count * 2 / 5..channel_count).contains(&estimate), "{estimate}");
        }
    }

    #[test]
    fn node_with_fewer_channels_adds_nothing() {
        assert!(!Sketch::from_node(7, 50).merge(&Sketch::from_node(7, 49)));
    }
}
