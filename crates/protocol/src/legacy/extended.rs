//! Adds a list to a stored or signed number, and keeps the bytes of format version 2 valid.

use std::marker::PhantomData;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A number that was never zero in format version 2, and a list. With an empty list it encodes as the
/// number alone. Otherwise a zero comes first.
pub struct Extended<N, T>(pub N, pub Vec<T>);

impl<N: Serialize + Default + PartialEq, T: Serialize> Serialize for Extended<N, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(number, list) = self;
        if list.is_empty() && *number != N::default() {
            (number,).serialize(serializer)
        } else {
            (N::default(), (number, list)).serialize(serializer)
        }
    }
}

impl<'de, N: Deserialize<'de> + Default + PartialEq, T: Deserialize<'de>> Deserialize<'de>
    for Extended<N, T>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ExtendedVisitor(PhantomData))
    }
}

struct ExtendedVisitor<N, T>(PhantomData<(N, T)>);

impl<'de, N: Deserialize<'de> + Default + PartialEq, T: Deserialize<'de>> Visitor<'de>
    for ExtendedVisitor<N, T>
{
    type Value = Extended<N, T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a number, or zero followed by a number and a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
        let first = sequence.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        if first != N::default() {
            return Ok(Extended(first, Vec::new()));
        }
        let (number, list) =
            sequence.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        Ok(Extended(number, list))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn list_is_encoded_only_if_present_and_the_next_field_follows() {
        for (number, list, expected) in [
            (5, vec![], vec![5, 9]),
            (5, vec![7], vec![0, 5, 1, 7, 9]),
            (0, vec![], vec![0, 0, 0, 9]),
        ] {
            assert_eq!(encode(&(Extended::<u8, u8>(number, list.clone()), 9u8)), expected);
            let (Extended(first, second), next) =
                decode::<(Extended<u8, u8>, u8)>(&expected).unwrap();
            assert_eq!((first, second, next), (number, list, 9));
        }
    }
}
