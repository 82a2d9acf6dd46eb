//! Stages writes to the store.

use crate::Context;
use crate::store::{Table, Write};

impl Context {
    pub(crate) fn write(&mut self, write: Write) {
        self.staged_sequence = self.store.write(write);
    }

    pub(crate) fn write_metadata(&mut self, table: Table, key: &[u8], value: Option<Vec<u8>>) {
        self.write(Write::Metadata {
            table,
            key: key.to_vec(),
            value,
        });
        self.table_sequences.insert(table, self.staged_sequence);
    }

    pub(crate) fn update_store_archive(&mut self) {
        if self.is_store_archive != self.is_archive() {
            self.is_store_archive = self.is_archive();
            self.write(Write::SetArchive(self.is_store_archive));
        }
    }
}
