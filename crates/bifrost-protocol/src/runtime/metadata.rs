//! Typed access to the store's metadata.

use std::marker::PhantomData;

use bifrost_record::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Context;
use crate::store::{StoreError, StoreReader, Table, visit_metadata};

/// The entries of a [`Table`] whose values have the type `V`. An undecodable value reads as absent.
pub(crate) struct MetadataTable<V>(Table, PhantomData<V>);

impl<V: Serialize + DeserializeOwned> MetadataTable<V> {
    pub const fn new(table: Table) -> Self {
        Self(table, PhantomData)
    }

    pub fn read_value(
        &self,
        reader: &dyn StoreReader,
        key: &[u8],
    ) -> Result<Option<V>, StoreError> {
        Ok(reader
            .get_metadata(self.0, key)?
            .and_then(|bytes| decode(&bytes).ok()))
    }

    pub fn visit_values(
        &self,
        reader: &dyn StoreReader,
        mut visit: impl FnMut(V),
    ) -> Result<(), StoreError> {
        visit_metadata(reader, self.0, &[], |(_, bytes)| {
            decode(&bytes).into_iter().for_each(&mut visit)
        })
    }

    pub fn remove_value(&self, context: &mut Context, key: &[u8]) {
        context.write_metadata(self.0, key, None);
    }

    pub fn write_value(&self, context: &mut Context, key: &[u8], value: &V) {
        context.write_metadata(self.0, key, Some(encode(value)));
    }
}
