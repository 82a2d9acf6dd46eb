//! Bounded maps from ids to values, which belong to this peer's user and never leave the peer.

use std::fmt::Display;

use axum::http::StatusCode;
use bifrost_protocol::custody::SubmitError;
use bifrost_protocol::store::{StoreError, Table};
use bifrost_store::CatalogReader;

use crate::problem::{ApiResult, Problem};
use crate::state::ApiState;

/// The entries of [`Table::Application`] whose key is `key_prefix` and an id in hex.
#[derive(Clone, Copy)]
pub(crate) struct LocalList {
    pub key_prefix: &'static str,
    /// The list is read whole.
    pub max_count: usize,
    /// What the entries are, in the plural.
    pub noun: &'static str,
    /// The problem code for an entry beyond `max_count`.
    pub overflow_code: &'static str,
}

impl LocalList {
    fn encode_key(self, id: impl Display) -> Vec<u8> {
        format!("{}{id}", self.key_prefix).into_bytes()
    }

    pub fn read_value(
        self,
        reader: &CatalogReader,
        id: impl Display,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        reader.get_metadata(Table::Application, &self.encode_key(id))
    }

    /// Lists the ids, in hex, with their values.
    pub fn list_entries(
        self,
        reader: &CatalogReader,
    ) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let entries = reader.list_metadata(
            Table::Application,
            self.key_prefix.as_bytes(),
            self.max_count,
        )?;
        let entries = entries.into_iter().map_while(|(key, value)| {
            Some((
                str::from_utf8(&key)
                    .ok()?
                    .strip_prefix(self.key_prefix)?
                    .to_owned(),
                value,
            ))
        });
        Ok(entries.collect())
    }

    /// Sets or, with `None`, deletes the entry of `id`, and returns once that is on disk.
    pub async fn write_value(
        self,
        state: &ApiState,
        id: impl Display,
        value: Option<Vec<u8>>,
    ) -> ApiResult<()> {
        let (key, key_prefix) = (self.encode_key(id), self.key_prefix.as_bytes());
        let write = state.call(move |peer| {
            let entries = peer.list_application_values(key_prefix, self.max_count)?;
            let other_entries = (entries.iter())
                .filter(|(other_key, _)| other_key.starts_with(key_prefix) && *other_key != key);
            if value.is_some() && other_entries.count() == self.max_count {
                let detail = format!("the list has its limit of {} {}", self.max_count, self.noun);
                return Err(Problem::new(
                    StatusCode::CONFLICT,
                    self.overflow_code,
                    detail,
                ));
            }
            if !peer.try_set_application_value(&key, value) {
                return Err(SubmitError::StoreBusy.into());
            }
            Ok(())
        });
        write.await??;
        state.wait_until_durable().await
    }
}
