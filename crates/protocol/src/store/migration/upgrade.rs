//! Tools that declare the stored types of format 1, and convert them to those of format 4.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshpay_base::{Address, Timestamp};
use serde::de::DeserializeOwned;

use crate::codec::{DecodeError, Digest, decode_versioned};
use crate::state::BootNonce;
use crate::{Amount, ChannelId, InvoiceId, NodeKey, PaymentId, Secret, SecretHash, Signature};

/// A value of format version 1.
pub trait Upgrade {
    /// The type that holds the value in format 4.
    type Current;

    /// Converts the value.
    fn upgrade(self) -> Self::Current;
}

/// Defines types of format version 1, and their conversion to the type after `=>`.
///
/// A struct may end with `with |old| { field: expression, .. }`, for the fields that version 1
/// lacked. A tuple variant names its fields. A type without `=>` implements [`Upgrade`] by hand.
#[macro_export]
macro_rules! freeze {
    () => {};
    (
        $visibility:vis struct $name:ident { $($field:ident: $type:ty),* $(,)? }
        $($rest:tt)*
    ) => {
        #[doc = concat!("`", stringify!($name), "` in format version 1.")]
        #[derive(serde::Serialize, serde::Deserialize)]
        $visibility struct $name { $($field: $type),* }
        $crate::freeze! { $($rest)* }
    };
    (
        $visibility:vis struct $name:ident => $current:path { $($field:ident: $type:ty),* $(,)? }
        with |$old:pat_param| { $($new_field:ident: $value:expr),* $(,)? }
        $($rest:tt)*
    ) => {
        impl $crate::migration::Upgrade for $name {
            type Current = $current;

            #[allow(clippy::useless_conversion)]
            fn upgrade(self) -> Self::Current {
                let $old = &self;
                $(let $new_field = $value;)*
                $(let $field = $crate::migration::Upgrade::upgrade(self.$field).into();)*
                $crate::build_current!($name; $($field,)* $($new_field,)*)
            }
        }
        $crate::freeze! { $visibility struct $name { $($field: $type),* } $($rest)* }
    };
    ($visibility:vis struct $name:ident => $current:path { $($fields:tt)* } $($rest:tt)*) => {
        $crate::freeze! { $visibility struct $name => $current { $($fields)* } with |_| {} $($rest)* }
    };
    ($visibility:vis enum $name:ident { $($variants:tt)* } $($rest:tt)*) => {
        #[doc = concat!("`", stringify!($name), "` in format version 1.")]
        #[derive(serde::Serialize, serde::Deserialize)]
        $visibility enum $name { $($variants)* }
        $crate::freeze! { $($rest)* }
    };
    (
        $visibility:vis enum $name:ident => $current:path {
            $(
                $variant:ident
                $(($($item:ident: $item_type:ty),*))?
                $({ $($field:ident: $field_type:ty),* })?
            ),* $(,)?
        }
        $($rest:tt)*
    ) => {
        impl $crate::migration::Upgrade for $name {
            type Current = $current;

            fn upgrade(self) -> Self::Current {
                type Current = $current;
                match self {
                    $(
                        Self::$variant $(($($item),*))? $({ $($field),* })? => Current::$variant
                            $(($($crate::migration::Upgrade::upgrade($item)),*))?
                            $({ $($field: $crate::migration::Upgrade::upgrade($field)),* })?,
                    )*
                }
            }
        }
        $crate::freeze! {
            $visibility enum $name { $($variant $(($($item_type),*))? $({ $($field: $field_type),* })?),* }
            $($rest)*
        }
    };
}

/// Builds the [`Upgrade::Current`] of the frozen struct `$name` from `$field`s. A signed type that has gained
/// a field since its declaration was frozen gets that field's value here.
#[macro_export]
macro_rules! build_current {
    (SideState; $($field:ident,)*) => { Self::Current { $($field,)* refill: None } };
    (Opening; $($field:ident,)*) => { Self::Current { $($field,)* is_private: false } };
    ($name:ident; $($field:ident,)*) => { Self::Current { $($field,)* } };
}

/// Declares types whose encoding is the same as in format version 1.
#[macro_export]
macro_rules! keep_encoding {
    ($($type:ty),* $(,)?) => {$(
        impl $crate::migration::Upgrade for $type {
            type Current = Self;

            fn upgrade(self) -> Self {
                self
            }
        }
    )*};
}

keep_encoding!(bool, u8, u32, u64, String, Address, Amount, Timestamp, Digest, NodeKey, Signature);
keep_encoding!(BootNonce, ChannelId, InvoiceId, PaymentId, Secret, SecretHash);
keep_encoding!(());

impl<T: Upgrade> Upgrade for Option<T> {
    type Current = Option<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade> Upgrade for Box<T> {
    type Current = Box<T::Current>;

    fn upgrade(self) -> Self::Current {
        Box::new((*self).upgrade())
    }
}

impl<T: Upgrade> Upgrade for Arc<T> {
    type Current = Arc<T::Current>;

    fn upgrade(self) -> Self::Current {
        Arc::new(Arc::into_inner(self).expect("a decoded value is not shared").upgrade())
    }
}

impl<T: Upgrade> Upgrade for Vec<T> {
    type Current = Vec<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(T::upgrade).collect()
    }
}

impl<T: Upgrade> Upgrade for [T; 2] {
    type Current = [T::Current; 2];

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade, U: Upgrade> Upgrade for (T, U) {
    type Current = (T::Current, U::Current);

    fn upgrade(self) -> Self::Current {
        (self.0.upgrade(), self.1.upgrade())
    }
}

impl<T: Upgrade> Upgrade for BTreeMap<u64, T> {
    type Current = BTreeMap<u64, T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(|(index, value)| (index, value.upgrade())).collect()
    }
}

/// Decodes `bytes`, a version byte of 1 and a `T`, to its type in format 4.
pub fn decode_v1<T: Upgrade + DeserializeOwned>(bytes: &[u8]) -> Result<T::Current, DecodeError> {
    decode_versioned::<T>(super::v1::VERSION, bytes).map(T::upgrade)
}
