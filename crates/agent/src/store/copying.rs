//! Copying the store in slices, between which it may be written.
//!
//! Temporary triggers note the key of each row that changes, in the same commit. Those rows are copied again
//! after the last table, and the slice that finds none left ends the copy. It is then the store of that moment.

use std::cell::RefCell;
use std::path::Path;
use std::sync::{Arc, Weak};

use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Params, params_from_iter};

use crate::threads::pace;

/// About a millisecond's work.
const SLICE_BYTES: usize = 256 << 10;
/// What finding a row counts for.
const ROW_BYTES: usize = 100;

/// The names of the copies that have triggers on this store, and whether each is still wanted.
#[derive(Default)]
pub(super) struct Watchers(RefCell<Vec<(String, Weak<()>)>>);

pub(super) struct Copy {
    to: Connection,
    /// Of its temporary table, and the start of its triggers' names.
    name: String,
    /// The tables that are still to be read, each with its key's column.
    unread: Vec<(String, String)>,
    /// The last key that has been read, of the last of those.
    after: Option<Value>,
    has_replaced_rows: bool,
    _wanted: Arc<()>,
}

/// Each table's name, and its key if it has one. One that has none holds one row.
fn tables(db: &Connection) -> rusqlite::Result<Vec<(String, Option<String>)>> {
    let sql = "SELECT it.name, (SELECT name FROM pragma_table_info(it.name) WHERE pk = 1)
        FROM main.sqlite_schema AS it WHERE type = 'table'";
    let mut statement = db.prepare_cached(sql)?;
    statement.query_map([], |row| row.try_into())?.collect()
}

fn copy_schema(from: &Connection, to: &Connection, which: &str) -> rusqlite::Result<()> {
    let sql = format!("SELECT sql FROM main.sqlite_schema WHERE {which} AND sql NOT NULL");
    let mut statement = from.prepare(&sql)?;
    let mut all = statement.query_map([], |row| row.get::<_, String>(0))?;
    all.try_for_each(|sql| to.execute_batch(&sql?))
}

impl Watchers {
    /// Takes away the triggers of copies that have ended or been dropped.
    pub fn sweep(&self, db: &Connection) -> rusqlite::Result<()> {
        let sql = "SELECT group_concat('DROP ' || type || ' temp.' || name, ';' ORDER BY type DESC)
            FROM temp.sqlite_schema WHERE name GLOB ? || '*'";
        let mut all = self.0.borrow_mut();
        for (name, _) in all.extract_if(.., |it| it.1.strong_count() == 0) {
            let drops: Option<String> = db.query_row(sql, [name], |row| row.get(0))?;
            db.execute_batch(&drops.unwrap_or_default())?;
        }
        Ok(())
    }
}

impl Copy {
    /// The file at `path` must be empty.
    pub fn begin(from: &Connection, watchers: &Watchers, path: &Path) -> rusqlite::Result<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let to = Connection::open_with_flags(path, flags)?;
        to.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
        copy_schema(from, &to, "type != 'trigger'")?;
        let (name, wanted) = (format!("copy{:016x}", rand::random::<u64>()), Arc::new(()));
        watchers.sweep(from)?;
        (watchers.0.borrow_mut()).push((name.clone(), Arc::downgrade(&wanted)));
        let keyed = tables(from)?.into_iter().rev();
        let unread = Vec::from_iter(keyed.filter_map(|(table, key)| Some((table, key?))));
        let mut sql = format!("CREATE TEMP TABLE {name} (tab, col, key, PRIMARY KEY (tab, key));");
        for (table, key) in &unread {
            for (change, row) in [("INSERT", "new"), ("UPDATE", "new"), ("DELETE", "old")] {
                sql += &format!(
                    "CREATE TEMP TRIGGER {name}_{table}_{change} AFTER {change} ON main.{table} BEGIN
                    INSERT INTO {name} VALUES ('{table}', '{key}', {row}.{key}) ON CONFLICT DO NOTHING; END;"
                );
            }
        }
        from.execute_batch(&sql)?;
        Ok(Self {
            to,
            name,
            unread,
            after: None,
            has_replaced_rows: false,
            _wanted: wanted,
        })
    }

    /// Whether the file may hold pieces of rows that were erased meanwhile.
    pub fn has_replaced_rows(&self) -> bool {
        self.has_replaced_rows
    }

    /// Copies a slice, and returns whether the copy is whole. `from` must have no transaction open.
    pub fn step(&mut self, from: &Connection) -> rusqlite::Result<bool> {
        self.to.execute_batch("BEGIN")?;
        let (mut room, mut is_whole) = (SLICE_BYTES, false);
        while room > 0 && !is_whole {
            if let Some((table, key)) = self.unread.last() {
                let later = self.after.as_ref().map(|_| format!("WHERE {key} > ?"));
                let which = format!("{} ORDER BY {key}", later.unwrap_or_default());
                let after = params_from_iter(&self.after);
                self.after = self.copy_rows(from, (table, key), &which, after, &mut room)?;
                if room > 0 {
                    (_, self.after) = (self.unread.pop(), None);
                }
            } else {
                is_whole = !self.copy_a_change(from, &mut room)?;
            }
        }
        if is_whole {
            self.finish(from)?;
        }
        self.to.execute_batch("COMMIT").map(|()| is_whole)
    }

    /// Returns whether there was one.
    fn copy_a_change(&mut self, from: &Connection, room: &mut usize) -> rusqlite::Result<bool> {
        let name = &self.name;
        let sql =
            format!("DELETE FROM {name} WHERE rowid = (SELECT min(rowid) FROM {name}) RETURNING *");
        let change = from
            .prepare_cached(&sql)?
            .query_row([], |row| row.try_into());
        let Some::<(String, String, Value)>((table, key, value)) = change.optional()? else {
            return Ok(false);
        };
        let which = format!("WHERE {key} = ?");
        let sql = format!("DELETE FROM {table} {which}");
        self.has_replaced_rows |= self.to.prepare_cached(&sql)?.execute([&value])? > 0;
        *room = room.saturating_sub(10 * ROW_BYTES);
        self.copy_rows(from, (&table, &key), &which, [&value], room)?;
        Ok(true)
    }

    /// Copies rows until there is no `room` left, and returns the last one's key.
    fn copy_rows(
        &self,
        from: &Connection,
        (table, key): (&str, &str),
        which: &str,
        params: impl Params,
        room: &mut usize,
    ) -> rusqlite::Result<Option<Value>> {
        let mut select = from.prepare_cached(&format!("SELECT *, {key} FROM {table} {which}"))?;
        let columns = select.column_count() - 1;
        let marks = vec!["?"; columns].join(",");
        let mut insert =
            (self.to).prepare_cached(&format!("INSERT INTO {table} VALUES ({marks})"))?;
        let (mut rows, mut last) = (select.query(params)?, None);
        while let Some(row) = rows.next()? {
            let values = (0..columns).map(|column| row.get(column));
            let values = values.collect::<rusqlite::Result<Vec<Value>>>()?;
            insert.execute(params_from_iter(&values))?;
            pace();
            let bytes = values.iter().map(|it| match it {
                Value::Blob(bytes) => bytes.len(),
                _ => 0,
            });
            *room = room.saturating_sub(ROW_BYTES + bytes.sum::<usize>());
            last = Some(row.get(columns)?);
            if *room == 0 {
                break;
            }
        }
        Ok(last)
    }

    fn finish(&self, from: &Connection) -> rusqlite::Result<()> {
        let mut room = usize::MAX;
        for (table, _) in tables(from)?.iter().filter(|it| it.1.is_none()) {
            self.copy_rows(from, (table, "rowid"), "", [], &mut room)?;
        }
        for field in ["user_version", "application_id"] {
            let value: i32 = from.pragma_query_value(None, field, |row| row.get(0))?;
            self.to.pragma_update(None, field, value)?;
        }
        copy_schema(from, &self.to, "type = 'trigger'")
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn dump(db: &Connection) -> Vec<(Value, Value)> {
        let sql = "SELECT * FROM plain UNION ALL SELECT * FROM twin UNION ALL SELECT * FROM tags
            UNION ALL SELECT *, 0 FROM lone UNION ALL SELECT name, sql FROM main.sqlite_schema";
        let mut statement = db.prepare(sql).unwrap();
        let rows = statement.query_map([], |row| row.try_into()).unwrap();
        rows.map(Result::unwrap).collect()
    }

    #[test]
    fn a_copy_is_the_store_of_its_last_slice_whatever_is_written_meanwhile() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let db = Connection::open(dir.path().join("store")).unwrap();
        let schema = "PRAGMA synchronous = OFF;
            CREATE TABLE plain (place INTEGER PRIMARY KEY, body); CREATE TABLE twin (place INTEGER PRIMARY KEY, body);
            CREATE TABLE tags (tag BLOB PRIMARY KEY, place) WITHOUT ROWID; CREATE TABLE lone (body);
            CREATE TRIGGER twins AFTER INSERT ON plain BEGIN
                INSERT INTO twin VALUES (new.place, new.body) ON CONFLICT DO UPDATE SET body = new.body; END;
            WITH n(i) AS (VALUES (0) UNION SELECT i + 2 FROM n WHERE i < 6000)
                INSERT INTO plain SELECT i, zeroblob(500) FROM n;
            INSERT INTO tags SELECT CAST(place AS BLOB), place FROM plain; INSERT INTO lone VALUES (1)";
        db.execute_batch(schema).unwrap();
        let watchers = Watchers::default();
        let begin = || {
            let file = tempfile::NamedTempFile::new_in(&dir).unwrap();
            (Copy::begin(&db, &watchers, file.path()).unwrap(), file)
        };
        drop(begin());
        let (mut copies, mut whole) = (vec![begin()], 0);
        for step in 0..150 {
            let n = rng.random_range(0..6000);
            let writes = [
                format!(
                    "INSERT INTO plain VALUES ({n}, {step}) ON CONFLICT DO UPDATE SET body = {step}"
                ),
                format!("INSERT INTO plain VALUES (0, 0) ON CONFLICT DO UPDATE SET body = {step}"),
                format!("DELETE FROM plain WHERE place BETWEEN {n} AND {n} + 20"),
                format!("INSERT OR REPLACE INTO tags VALUES (CAST({n} AS BLOB), {step})"),
                format!("DELETE FROM tags WHERE place > {n}; UPDATE lone SET body = {step}"),
                "BEGIN; DELETE FROM plain; ROLLBACK".into(),
                "VACUUM".into(),
            ];
            (db.execute_batch(&writes[rng.random_range(0..writes.len())])).unwrap();
            copies.extend((step % 10 == 0 && step < 100).then(begin));
            for (copy, _file) in copies.extract_if(.., |it| it.0.step(&db).unwrap()) {
                assert!(step > 10 && dump(&copy.to) == dump(&db));
                whole += 1;
            }
        }
        watchers.sweep(&db).unwrap();
        let left = db.query_row("SELECT count(*) FROM temp.sqlite_schema", [], |it| {
            it.get(0)
        });
        assert_eq!((whole, left), (11, Ok(0)));
    }
}
