//! A serde adapter that bounds the memory of a value while it is decoded. One byte of input can stand for
//! an element of a hundred bytes, and limits on single sequences multiply where those are nested.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// Passes every call on to `inner`, and deducts the size of each element of a sequence or map from
/// `remaining_bytes`. `inner` is a deserializer, or one of the helpers that it exchanges with a value.
pub(super) struct Budgeted<'a, T> {
    inner: T,
    remaining_bytes: &'a Cell<usize>,
    /// Whether the elements of `inner` are those of a collection, and not the fields of a tuple or struct.
    is_collection: bool,
}

impl<'a, T> Budgeted<'a, T> {
    pub fn new(inner: T, remaining_bytes: &'a Cell<usize>) -> Self {
        Self { inner, remaining_bytes, is_collection: false }
    }

    fn charge_element<V, E: Error>(&self, element: V) -> Result<V, E> {
        if self.is_collection {
            let rest = self.remaining_bytes.get().checked_sub(size_of::<V>().max(1));
            self.remaining_bytes
                .set(rest.ok_or_else(|| E::custom("its sequences exceed the memory limit"))?);
        }
        Ok(element)
    }
}

macro_rules! forward_with_visitor {
    (is_collection: $is_collection:literal; $($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, T::Error> {
            let (remaining_bytes, is_collection) = (self.remaining_bytes, $is_collection);
            self.inner.$method($($name,)* Budgeted { inner: visitor, remaining_bytes, is_collection })
        }
    )*};
}

impl<'de, T: Deserializer<'de>> Deserializer<'de> for Budgeted<'_, T> {
    type Error = T::Error;

    forward_with_visitor! { is_collection: true; deserialize_any() deserialize_seq() deserialize_map() }
    forward_with_visitor! {
        is_collection: false;
        deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_identifier() deserialize_ignored_any()
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! forward_values {
    ($($method:ident($($name:ident: $type:ty)?))*) => {$(
        fn $method<E: Error>(self, $($name: $type)?) -> Result<T::Value, E> {
            self.inner.$method($($name)?)
        }
    )*};
}

macro_rules! forward_sources {
    ($($method:ident($source:ident))*) => {$(
        fn $method<S: $source<'de>>(self, source: S) -> Result<T::Value, S::Error> {
            let Self { inner, remaining_bytes, is_collection } = self;
            inner.$method(Budgeted { inner: source, remaining_bytes, is_collection })
        }
    )*};
}

impl<'de, T: Visitor<'de>> Visitor<'de> for Budgeted<'_, T> {
    type Value = T::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    forward_values! {
        visit_bool(value: bool) visit_char(value: char) visit_f32(value: f32) visit_f64(value: f64)
        visit_i8(value: i8) visit_i16(value: i16) visit_i32(value: i32) visit_i64(value: i64)
        visit_u8(value: u8) visit_u16(value: u16) visit_u32(value: u32) visit_u64(value: u64)
        visit_i128(value: i128) visit_u128(value: u128) visit_none() visit_unit()
        visit_str(value: &str) visit_borrowed_str(value: &'de str)
        visit_bytes(value: &[u8]) visit_borrowed_bytes(value: &'de [u8])
    }
    forward_sources! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'de, T: DeserializeSeed<'de>> DeserializeSeed<'de> for Budgeted<'_, T> {
    type Value = T::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<T::Value, D::Error> {
        self.inner.deserialize(Budgeted::new(deserializer, self.remaining_bytes))
    }
}

impl<'de, T: SeqAccess<'de>> SeqAccess<'de> for Budgeted<'_, T> {
    type Error = T::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, T::Error> {
        let element = self.inner.next_element_seed(Budgeted::new(seed, self.remaining_bytes))?;
        element.map(|element| self.charge_element(element)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, T: MapAccess<'de>> MapAccess<'de> for Budgeted<'_, T> {
    type Error = T::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, T::Error> {
        let key = self.inner.next_key_seed(Budgeted::new(seed, self.remaining_bytes))?;
        key.map(|key| self.charge_element(key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, T::Error> {
        let value = self.inner.next_value_seed(Budgeted::new(seed, self.remaining_bytes))?;
        self.charge_element(value)
    }
}

impl<'a, 'de, T: EnumAccess<'de>> EnumAccess<'de> for Budgeted<'a, T> {
    type Error = T::Error;
    type Variant = Budgeted<'a, T::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), T::Error> {
        let (tag, variant) = self.inner.variant_seed(seed)?;
        Ok((tag, Budgeted::new(variant, self.remaining_bytes)))
    }
}

impl<'de, T: VariantAccess<'de>> VariantAccess<'de> for Budgeted<'_, T> {
    type Error = T::Error;

    fn unit_variant(self) -> Result<(), T::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, T::Error> {
        self.inner.newtype_variant_seed(Budgeted::new(seed, self.remaining_bytes))
    }

    forward_with_visitor! {
        is_collection: false;
        tuple_variant(length: usize)
        struct_variant(fields: &'static [&'static str])
    }
}
