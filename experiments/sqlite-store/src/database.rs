//! The SQLite database: its schema, queries and transactions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use bifrost_protocol::store::{
    Change, Fingerprint, MetadataEntry, StoreError, Table, WinnerSummary, Write,
};
use bifrost_record::{CommunityId, Edit, EditId, VerifiedEdit, VideoKey, decode, encode};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, Params, Row, params};
use serde::{Deserialize, Serialize};

use crate::error::convert_sqlite_error;
use crate::staging::StagedWrite;
use crate::{CatalogSummary, OpenError, STORE_FORMAT_VERSION, StoreOptions, StoredEdit};

/// `edits.role` is 0 for an edit that is only retained, 1 for history and 2 for a winner.
const SCHEMA: &str = "
    CREATE TABLE edits (position INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE, key BLOB NOT NULL,
        role INTEGER NOT NULL, is_retained INTEGER NOT NULL, is_deleted INTEGER NOT NULL,
        stored_at_ms INTEGER NOT NULL, record BLOB NOT NULL);
    CREATE UNIQUE INDEX winners ON edits (key) WHERE role = 2;
    CREATE INDEX history ON edits (key) WHERE role = 1;
    CREATE INDEX evictable ON edits (position) WHERE role = 1 AND is_retained = 0;
    CREATE TABLE seconds (second INTEGER PRIMARY KEY, first_position INTEGER NOT NULL);
    CREATE TABLE fingerprints (bucket INTEGER PRIMARY KEY, sum BLOB NOT NULL, count INTEGER NOT NULL);
    CREATE TABLE metadata (namespace INTEGER, key BLOB, value BLOB NOT NULL, PRIMARY KEY (namespace, key));
    CREATE TABLE totals (value BLOB NOT NULL);";
/// The page cache of each connection, in KiB.
const CACHE_KIB: i64 = 512;
/// Limit on the read connections that stay open while unused.
const MAX_IDLE_CONNECTION_COUNT: usize = 4;

/// The read side. Each query takes a connection from a pool.
pub(crate) struct Database {
    path: PathBuf,
    community: CommunityId,
    idle_connections: Mutex<Vec<Connection>>,
}

/// The write side.
pub(crate) struct DatabaseWriter {
    connection: Connection,
    history_budget_bytes: u64,
    is_archive: bool,
    pub totals: Totals,
}

/// Aggregates that each transaction updates.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    community: CommunityId,
    id_sums: [u128; 2],
    winner_count: u64,
    video_count: u64,
    last_winner_position: u64,
    pub last_position: u64,
    pub history_bytes: u64,
}

pub(crate) fn open_database(
    directory: &Path,
    community: CommunityId,
    options: &StoreOptions,
) -> Result<(Database, DatabaseWriter), OpenError> {
    let path = directory.join("store.sqlite");
    let mut connection = open_connection(&path)?;
    let found = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if found == 0 {
        connection.pragma_update(None, "journal_mode", "WAL")?;
        let transaction = connection.transaction()?;
        transaction.execute_batch(SCHEMA)?;
        let totals = Totals {
            community,
            ..Totals::default()
        };
        transaction.execute("INSERT INTO totals VALUES (?)", [seal(encode(&totals))])?;
        transaction.pragma_update(None, "user_version", STORE_FORMAT_VERSION)?;
        transaction.commit()?;
    } else if found != STORE_FORMAT_VERSION {
        let supported = STORE_FORMAT_VERSION;
        return Err(OpenError::UnsupportedVersion { found, supported });
    }
    let sealed = connection.query_row("SELECT value FROM totals", [], |row| row.get(0))?;
    let totals: Totals =
        decode(&unseal(sealed)?).map_err(|error| StoreError::Corrupt(error.to_string()))?;
    if totals.community != community {
        return Err(OpenError::OtherCommunity {
            found: totals.community,
            expected: community,
        });
    }
    let database = Database {
        path,
        community,
        idle_connections: Mutex::default(),
    };
    let writer = DatabaseWriter {
        connection,
        history_budget_bytes: options.history_budget_bytes,
        is_archive: false,
        totals,
    };
    Ok((database, writer))
}

fn open_connection(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
    connection.set_prepared_statement_cache_capacity(32);
    Ok(connection)
}

/// Returns the index of the fingerprint that covers `key`.
pub(crate) fn get_bucket(key: VideoKey) -> u16 {
    (key.0 >> 112) as u16
}

/// Appends a checksum.
fn seal(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Checks and removes the checksum.
fn unseal(mut bytes: Vec<u8>) -> Result<Vec<u8>, StoreError> {
    let checksum = bytes.split_off(bytes.len().saturating_sub(4));
    if checksum != crc32fast::hash(&bytes).to_le_bytes() {
        return Err(StoreError::Corrupt("checksum mismatch".into()));
    }
    Ok(bytes)
}

fn clamp_integer(value: impl TryInto<i64>) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}

fn split_id(id: [u8; 32]) -> [u128; 2] {
    let (halves, _) = id.as_chunks();
    [halves[0], halves[1]].map(u128::from_be_bytes)
}

fn parse_change(row: &Row) -> rusqlite::Result<Change> {
    Ok(Change {
        position: row.get::<_, i64>(0)? as u64,
        winner: WinnerSummary {
            key: VideoKey(u128::from_be_bytes(row.get(1)?)),
            short_id: split_id(row.get(2)?)[0],
        },
    })
}

impl Totals {
    pub fn get_summary(&self) -> CatalogSummary {
        CatalogSummary {
            video_count: self.video_count,
            winner_count: self.winner_count,
            catalog_digest: blake3::hash(&encode(&(self.id_sums, self.winner_count))).into(),
            last_position: self.last_winner_position,
        }
    }
}

impl Database {
    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        parse_row: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, StoreError> {
        let idle_connection = self.idle_connections.lock().pop();
        let connection = idle_connection
            .map_or_else(|| open_connection(&self.path), Ok)
            .map_err(convert_sqlite_error)?;
        let rows = (connection.prepare_cached(sql))
            .and_then(|mut statement| statement.query_map(parameters, parse_row)?.collect());
        let mut idle_connections = self.idle_connections.lock();
        if idle_connections.len() < MAX_IDLE_CONNECTION_COUNT {
            idle_connections.push(connection);
        }
        rows.map_err(convert_sqlite_error)
    }

    fn query_edits(
        &self,
        condition: &str,
        parameters: impl Params,
    ) -> Result<Vec<StoredEdit>, StoreError> {
        let sql = format!("SELECT position, stored_at_ms, id, record FROM edits WHERE {condition}");
        let rows = self.query_rows(&sql, parameters, |row| row.try_into())?;
        let parse_edit = |(position, stored_at_ms, id, record): (i64, i64, [u8; 32], Vec<u8>)| {
            let edit = decode::<Edit>(&unseal(record)?)
                .and_then(|edit| edit.restore_from_storage(&self.community))
                .map_err(|error| StoreError::Corrupt(error.to_string()))?;
            if edit.id().0 != id {
                return Err(StoreError::Corrupt("edit id mismatch".into()));
            }
            Ok(StoredEdit {
                edit,
                position: position as u64,
                stored_at_ms: stored_at_ms as u64,
            })
        };
        rows.into_iter().map(parse_edit).collect()
    }

    pub fn get_winner(&self, key: VideoKey) -> Result<Option<StoredEdit>, StoreError> {
        let mut winners = self.query_edits("role = 2 AND key = ?", [key.0.to_be_bytes()])?;
        match winners.pop() {
            Some(winner) if winner.edit.key() != key => {
                Err(StoreError::Corrupt("video key mismatch".into()))
            }
            winner => Ok(winner),
        }
    }

    pub fn get_edit(&self, id: &EditId) -> Result<Option<VerifiedEdit>, StoreError> {
        let mut edits = self.query_edits("id = ?", [id.0])?;
        Ok(edits.pop().map(|stored| stored.edit))
    }

    pub fn list_versions(
        &self,
        key: VideoKey,
        limit: usize,
    ) -> Result<Vec<StoredEdit>, StoreError> {
        let mut versions = Vec::from_iter(self.get_winner(key)?);
        let mut history = self.query_edits(
            "role = 1 AND key = ? ORDER BY position DESC LIMIT ?",
            params![key.0.to_be_bytes(), clamp_integer(limit)],
        )?;
        // The winner may have been superseded between the two queries.
        history.retain(|stored| {
            versions
                .iter()
                .all(|winner| winner.edit.id() != stored.edit.id())
        });
        versions.append(&mut history);
        versions.truncate(limit);
        Ok(versions)
    }

    pub fn list_stored_winners(
        &self,
        after_key: Option<VideoKey>,
        limit: usize,
    ) -> Result<Vec<StoredEdit>, StoreError> {
        let after_key = after_key.map_or(Vec::new(), |key| key.0.to_be_bytes().to_vec());
        let parameters = params![after_key, clamp_integer(limit)];
        self.query_edits("role = 2 AND key > ? ORDER BY key LIMIT ?", parameters)
    }

    pub fn list_recent_changes(
        &self,
        before_position: Option<u64>,
        limit: usize,
    ) -> Result<Vec<StoredEdit>, StoreError> {
        self.query_edits(
            "role = 2 AND position < ? ORDER BY position DESC LIMIT ?",
            [
                before_position.map_or(i64::MAX, clamp_integer),
                clamp_integer(limit),
            ],
        )
    }

    pub fn list_winners(
        &self,
        keys: RangeInclusive<VideoKey>,
        limit: usize,
    ) -> Result<Vec<WinnerSummary>, StoreError> {
        let [first_key, last_key] = [keys.start(), keys.end()].map(|key| key.0.to_be_bytes());
        self.query_rows(
            "SELECT position, key, id FROM edits WHERE role = 2 AND key BETWEEN ? AND ?
             ORDER BY key LIMIT ?",
            params![first_key, last_key, clamp_integer(limit)],
            |row| Ok(parse_change(row)?.winner),
        )
    }

    pub fn list_changes(
        &self,
        after_position: u64,
        limit: usize,
    ) -> Result<Vec<Change>, StoreError> {
        self.query_rows(
            "SELECT position, key, id FROM edits WHERE role = 2 AND position > ?
             ORDER BY position LIMIT ?",
            [clamp_integer(after_position), clamp_integer(limit)],
            parse_change,
        )
    }

    pub fn find_position(&self, unix_ms: u64) -> Result<Option<u64>, StoreError> {
        let rows = self.query_rows(
            "SELECT min(first_position) FROM seconds WHERE second >= ?",
            [clamp_integer(unix_ms / 1000)],
            |row| row.get::<_, Option<i64>>(0),
        )?;
        Ok((rows.into_iter().flatten().next()).map(|position| (position as u64).saturating_sub(1)))
    }

    pub fn load_fingerprints(&self) -> Result<BTreeMap<u16, Fingerprint>, StoreError> {
        let rows = self.query_rows("SELECT sum, count, bucket FROM fingerprints", [], |row| {
            Ok((row.get(2)?, parse_fingerprint(row)?))
        })?;
        Ok(rows.into_iter().collect())
    }

    pub fn get_metadata(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let mut values = self.query_rows(
            "SELECT value FROM metadata WHERE namespace = ? AND key = ?",
            params![table as u8, key],
            |row| row.get(0),
        )?;
        values.pop().map(unseal).transpose()
    }

    pub fn list_metadata(
        &self,
        table: Table,
        first_key: &[u8],
        limit: usize,
    ) -> Result<Vec<MetadataEntry>, StoreError> {
        let rows: Vec<MetadataEntry> = self.query_rows(
            "SELECT key, value FROM metadata WHERE namespace = ? AND key >= ? ORDER BY key LIMIT ?",
            params![table as u8, first_key, clamp_integer(limit)],
            |row| row.try_into(),
        )?;
        let unseal_entry = |(key, value)| Ok((key, unseal(value)?));
        rows.into_iter().map(unseal_entry).collect()
    }

    pub fn measure_disk_bytes(&self) -> u64 {
        let paths = [self.path.clone(), self.path.with_extension("sqlite-wal")];
        let sizes = paths.iter().filter_map(|path| path.metadata().ok());
        sizes.map(|metadata| metadata.len()).sum()
    }
}

fn parse_fingerprint(row: &Row) -> rusqlite::Result<Fingerprint> {
    Ok(Fingerprint {
        sum: u128::from_be_bytes(row.get(0)?),
        count: row.get::<_, i64>(1)? as u64,
    })
}

impl DatabaseWriter {
    /// Applies `writes` in one transaction, and returns after its fsync.
    pub fn commit_writes(&mut self, writes: &[StagedWrite]) -> rusqlite::Result<()> {
        let mut totals = self.totals;
        let transaction = self.connection.transaction()?;
        let mut update = Update {
            connection: &transaction,
            totals: &mut totals,
        };
        for StagedWrite { position, write } in writes {
            update.totals.last_position = *position;
            match write {
                Write::Winner { edit, unix_ms } => update.put_winner(edit, *unix_ms)?,
                Write::History { edit, unix_ms } => update.put_edit(edit, 1, false, *unix_ms)?,
                Write::Retain { edit } => update.put_edit(edit, 0, true, 0)?,
                Write::Metadata { table, key, value } => match value {
                    Some(value) => update.execute(
                        "REPLACE INTO metadata VALUES (?, ?, ?)",
                        params![*table as u8, key, seal(value.clone())],
                    )?,
                    None => update.execute(
                        "DELETE FROM metadata WHERE namespace = ? AND key = ?",
                        params![*table as u8, key],
                    )?,
                },
                Write::SetArchive(is_archive) => self.is_archive = *is_archive,
            }
        }
        if !self.is_archive {
            update.evict_history(self.history_budget_bytes)?;
        }
        update.execute("UPDATE totals SET value = ?", [seal(encode(update.totals))])?;
        transaction.commit()?;
        self.totals = totals;
        Ok(())
    }
}

/// One transaction's changes. The current write is at `totals.last_position`.
struct Update<'a> {
    connection: &'a Connection,
    totals: &'a mut Totals,
}

impl Update<'_> {
    fn execute(&self, sql: &str, parameters: impl Params) -> rusqlite::Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }

    fn query_row<T: for<'r> TryFrom<&'r Row<'r>, Error = rusqlite::Error>>(
        &self,
        sql: &str,
        parameters: impl Params,
    ) -> rusqlite::Result<Option<T>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        (statement.query_row(parameters, |row| T::try_from(row))).optional()
    }

    fn put_winner(&mut self, edit: &VerifiedEdit, unix_ms: u64) -> rusqlite::Result<()> {
        let previous: Option<([u8; 32], bool, bool, u32)> = self.query_row(
            "UPDATE edits SET role = 1 WHERE role = 2 AND key = ?
             RETURNING id, is_deleted, is_retained, length(record)",
            [edit.key().0.to_be_bytes()],
        )?;
        let mut previous_halves = [0; 2];
        if let Some((id, is_deleted, is_retained, record_bytes)) = previous {
            previous_halves = split_id(id);
            self.totals.winner_count -= 1;
            self.totals.video_count -= u64::from(!is_deleted);
            self.totals.history_bytes += u64::from(!is_retained) * u64::from(record_bytes);
        }
        self.put_edit(edit, 2, false, unix_ms)?;
        let halves = split_id(edit.id().0);
        for (index, sum) in self.totals.id_sums.iter_mut().enumerate() {
            *sum = (sum.wrapping_sub(previous_halves[index])).wrapping_add(halves[index]);
        }
        self.totals.winner_count += 1;
        self.totals.video_count += u64::from(!edit.body.deleted);
        self.totals.last_winner_position = self.totals.last_position;

        let bucket = get_bucket(edit.key());
        let mut fingerprint = (self.connection)
            .prepare_cached("SELECT sum, count FROM fingerprints WHERE bucket = ?")?
            .query_row([bucket], parse_fingerprint)
            .optional()?
            .unwrap_or_default();
        fingerprint.replace_winner(previous.map(|_| previous_halves[0]), halves[0]);
        self.execute(
            "REPLACE INTO fingerprints VALUES (?, ?, ?)",
            params![
                bucket,
                fingerprint.sum.to_be_bytes(),
                clamp_integer(fingerprint.count)
            ],
        )?;
        self.execute(
            "INSERT OR IGNORE INTO seconds VALUES (?, ?)",
            [unix_ms / 1000, self.totals.last_position].map(clamp_integer),
        )
    }

    /// Stores `edit`. An existing row keeps its role, position and bytes unless `role` is higher.
    fn put_edit(
        &mut self,
        edit: &VerifiedEdit,
        role: u8,
        mut is_retained: bool,
        unix_ms: u64,
    ) -> rusqlite::Result<()> {
        let existing: Option<(u8, bool, u32)> = self.query_row(
            "SELECT role, is_retained, length(record) FROM edits WHERE id = ?",
            [edit.id().0],
        )?;
        if let Some((existing_role, was_retained, record_bytes)) = existing {
            if role <= existing_role && (was_retained || !is_retained) {
                return Ok(());
            }
            if existing_role == 1 && !was_retained {
                self.totals.history_bytes -= u64::from(record_bytes);
            }
            if role <= existing_role {
                return self.execute(
                    "UPDATE edits SET is_retained = 1 WHERE id = ?",
                    [edit.id().0],
                );
            }
            is_retained |= was_retained;
        }
        let record = seal(encode::<Edit>(edit));
        if role == 1 && !is_retained {
            self.totals.history_bytes += record.len() as u64;
        }
        self.execute(
            "REPLACE INTO edits VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            params![
                clamp_integer(self.totals.last_position),
                edit.id().0,
                edit.key().0.to_be_bytes(),
                role,
                is_retained,
                edit.body.deleted,
                clamp_integer(unix_ms),
                record
            ],
        )
    }

    fn evict_history(&mut self, budget_bytes: u64) -> rusqlite::Result<()> {
        while self.totals.history_bytes > budget_bytes {
            let evicted: Option<(u32,)> = self.query_row(
                "DELETE FROM edits WHERE position =
                 (SELECT min(position) FROM edits WHERE role = 1 AND is_retained = 0)
                 RETURNING length(record)",
                [],
            )?;
            let record_bytes = evicted.map_or(u64::MAX, |(bytes,)| u64::from(bytes));
            self.totals.history_bytes = self.totals.history_bytes.saturating_sub(record_bytes);
        }
        Ok(())
    }
}
