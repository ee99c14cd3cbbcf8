//! Reads and writes a workload's folder. Every complaint names its file and line.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Fault, Fields, Id, PhoneEvent, Send, Workload, sort_distinct};

const ROSTER: &str = "roster.csv";
const GROUPS: &str = "groups.csv";
const FOLLOWS: &str = "follows.csv";
const FIELDS: &str = "fields.jsonl";
const CHANGES: &str = "changes.jsonl";
const SENDS: &str = "sends.jsonl";
const PHONES: &str = "phones.jsonl";
const FAULTS: &str = "faults.jsonl";
const LIVE: &str = "live.jsonl";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("{}, line {line}: {problem}", path.display())]
    Malformed {
        path: PathBuf,
        /// From 1, as an editor counts.
        line: u64,
        problem: String,
    },
}

#[derive(Serialize, Deserialize)]
struct FieldsLine<F> {
    organizer: Id,
    member: Id,
    fields: F,
}

impl Workload {
    /// The faults alone, in time order.
    pub fn read_faults(folder: &Path) -> Result<Vec<Fault>, Error> {
        let mut faults = read_optional::<Fault>(&folder.join(FAULTS))?;
        faults.sort_by_key(|fault| fault.at_ms);
        Ok(faults)
    }

    pub fn read(folder: &Path) -> Result<Self, Error> {
        let mut workload = Self::default();
        read_table(
            &folder.join(ROSTER),
            ("member", None),
            |organizer, member, _| {
                workload.rosters.entry(organizer).or_default().push(member);
                Ok(())
            },
        )?;
        workload.rosters.values_mut().for_each(sort_distinct);
        if folder.join(GROUPS).exists() {
            read_table(
                &folder.join(GROUPS),
                ("member", Some("group")),
                |organizer, member, name| {
                    let enrolled = workload.is_enrolled(organizer, member);
                    let group = workload
                        .groups
                        .entry(organizer)
                        .or_default()
                        .entry(name.into());
                    group.or_default().extend(enrolled.then_some(member));
                    Ok(())
                },
            )?;
        }
        (workload
            .groups
            .values_mut()
            .flat_map(|all| all.values_mut()))
        .for_each(sort_distinct);
        for line in read_optional::<FieldsLine<Fields>>(&folder.join(FIELDS))? {
            let fields = workload.fields.entry((line.organizer, line.member));
            fields.or_default().extend(line.fields);
        }
        workload.changes = read_optional(&folder.join(CHANGES))?;
        workload.sends = read_lines(&folder.join(SENDS), |line, send| Send { line, ..send })?;
        if folder.join(FOLLOWS).exists() {
            read_table(
                &folder.join(FOLLOWS),
                ("desk", None),
                |organizer, desk, _| {
                    workload.follows.insert((organizer, desk));
                    (organizer != desk)
                        .then_some(())
                        .ok_or("an organizer cannot follow herself")
                },
            )?;
        }
        workload.add_copies();
        workload.phone_events = read_optional::<PhoneEvent>(&folder.join(PHONES))?;
        workload.phone_events.sort_by_key(|event| event.at_ms);
        workload.faults = Self::read_faults(folder)?;
        workload.live = read_optional(&folder.join(LIVE))?;
        Ok(workload)
    }

    /// Leaves no file over from an earlier workload.
    pub fn write(&self, folder: &Path) -> Result<(), Error> {
        fs::create_dir_all(folder).map_err(file_error(folder))?;
        write_file(&folder.join(ROSTER), |out| {
            writeln!(out, "organizer,member")?;
            for (organizer, members) in &self.rosters {
                for member in members {
                    writeln!(out, "{organizer},{member}")?;
                }
            }
            Ok(())
        })?;
        let sends = Vec::from_iter(self.sends.iter().filter(|it| it.desk.is_none()));
        write_lines(&folder.join(SENDS), &sends)?;
        write_or_remove(&folder.join(FOLLOWS), self.follows.len(), |path| {
            write_file(path, |out| {
                writeln!(out, "organizer,desk")?;
                (self.follows.iter()).try_for_each(|it| writeln!(out, "{},{}", it.0, it.1))
            })
        })?;
        write_lines(&folder.join(PHONES), &self.phone_events)?;
        write_lines(&folder.join(FAULTS), &self.faults)?;
        write_lines(&folder.join(LIVE), &self.live)?;
        write_or_remove(&folder.join(GROUPS), self.groups.len(), |path| {
            write_file(path, |out| self.write_groups(out))
        })?;
        let line = |(&(organizer, member), fields)| FieldsLine {
            organizer,
            member,
            fields,
        };
        write_or_remove(&folder.join(FIELDS), self.fields.len(), |path| {
            write_lines(path, &self.fields.iter().map(line).collect::<Vec<_>>())
        })?;
        write_or_remove(&folder.join(CHANGES), self.changes.len(), |path| {
            write_lines(path, &self.changes)
        })
    }

    fn write_groups(&self, out: impl Write) -> io::Result<()> {
        let mut out = csv::Writer::from_writer(out);
        out.write_record(["organizer", "member", "group"])?;
        for (organizer, groups) in &self.groups {
            for (name, members) in groups {
                (members.iter()).try_for_each(|member| out.serialize((organizer, member, name)))?;
            }
        }
        out.flush()
    }
}

fn write_or_remove(
    path: &Path,
    rows: usize,
    write: impl FnOnce(&Path) -> Result<(), Error>,
) -> Result<(), Error> {
    match rows {
        0 if path.exists() => fs::remove_file(path).map_err(file_error(path)),
        0 => Ok(()),
        _ => write(path),
    }
}

fn file_error(path: &Path) -> impl FnOnce(io::Error) -> Error {
    let path = path.to_owned();
    |source| Error::File { path, source }
}

fn malformed(path: &Path, line: u64, problem: impl ToString) -> Error {
    Error::Malformed {
        path: path.to_owned(),
        line,
        problem: problem.to_string(),
    }
}

/// Rows of an organizer, a `second` id and perhaps a `third` column. Without a header row they come in
/// that order.
fn read_table(
    path: &Path,
    (second, third): (&str, Option<&str>),
    mut add: impl FnMut(Id, Id, &str) -> Result<(), &'static str>,
) -> Result<(), Error> {
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .from_reader(File::open(path).map_err(file_error(path))?);
    let mut row = csv::StringRecord::new();
    let mut columns = None;
    let line = |position: Option<&csv::Position>| position.map_or(0, csv::Position::line);
    while (reader.read_record(&mut row))
        .map_err(|error| malformed(path, line(error.position()), error))?
    {
        if columns.is_none() {
            let named = |name| row.iter().position(|field| field.trim() == name);
            columns = (named("organizer").zip(named(second))).zip(third.map_or(Some(0), named));
            if columns.is_some() {
                continue;
            }
        }
        let ((organizer, member), extra) = *columns.get_or_insert(((0, 1), 2));
        let id = |column| row.get(column)?.trim().parse::<Id>().ok();
        let Some((organizer, member)) = id(organizer).zip(id(member)) else {
            let problem = format!("expected two integers, `organizer,{second}`");
            return Err(malformed(path, line(row.position()), problem));
        };
        let extra = row.get(extra).unwrap_or_default().trim();
        if let Some(name) = third.filter(|_| extra.is_empty()) {
            return Err(malformed(path, line(row.position()), format!("no {name}")));
        }
        add(organizer, member, extra).map_err(|it| malformed(path, line(row.position()), it))?;
    }
    Ok(())
}

fn read_optional<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>, Error> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    read_lines(path, |_, value| value)
}

/// Blank lines are skipped, but counted.
fn read_lines<T: DeserializeOwned>(
    path: &Path,
    number: impl Fn(usize, T) -> T,
) -> Result<Vec<T>, Error> {
    let file = BufReader::new(File::open(path).map_err(file_error(path))?);
    let mut values = Vec::new();
    for (index, line) in file.split(b'\n').enumerate() {
        let line = line.map_err(file_error(path))?;
        if line.trim_ascii().is_empty() {
            continue;
        }
        let value = serde_json::from_slice(&line).map_err(|error| {
            let problem = error.to_string().replace(" at line 1 column", " at column");
            malformed(path, index as u64 + 1, problem)
        })?;
        values.push(number(index, value));
    }
    Ok(values)
}

fn write_lines<T: Serialize>(path: &Path, values: &[T]) -> Result<(), Error> {
    write_file(path, |out| {
        values.iter().try_for_each(|value| {
            serde_json::to_writer(&mut *out, value)?;
            writeln!(out)
        })
    })
}

fn write_file(
    path: &Path,
    fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), Error> {
    let mut out = BufWriter::new(File::create(path).map_err(file_error(path))?);
    (fill(&mut out).and_then(|()| out.flush())).map_err(file_error(path))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const SEND: &str =
        r#"{"at_ms": 1.5, "organizer": -7, "to": [9, 3, 9], "kind": "vote", "text": "x"}"#;

    fn read(roster: impl AsRef<[u8]>, sends: impl AsRef<[u8]>) -> Result<Workload, Error> {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(ROSTER), roster).unwrap();
        fs::write(folder.path().join(SENDS), sends).unwrap();
        Workload::read(folder.path())
    }

    #[test]
    fn rosters_take_any_integers_with_or_without_a_header() {
        let big = u64::MAX;
        for roster in [
            format!("organizer,member\n-7,{big}\n-7,3\n-7,3\n"),
            format!("-7, {big}\r\n\r\n-7,3"),
            format!("\u{feff}name,member,organizer\na,{big},-7\nb,3,-7\n"),
        ] {
            assert_eq!(read(roster, "").unwrap().roster(-7), [3, big.into()]);
        }
    }

    #[test]
    fn a_send_keeps_its_line_and_names_each_member_once() {
        let workload = read("", format!("\n{SEND}\n")).unwrap();
        let send = &workload.sends[0];
        assert_eq!((send.line, send.at_ms), (1, 2));
        assert_eq!(workload.recipients(send), [3, 9]);
    }

    #[test]
    fn only_a_desks_own_send_to_all_is_copied_for_each_follower() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name, text: &str| fs::write(folder.path().join(name), text).unwrap();
        write(ROSTER, "1,3\n2,3\n4,9\n");
        write(
            SENDS,
            &format!("{SEND}\n{}", SEND.replace("[9, 3, 9]", "\"all\"")),
        );
        write(FOLLOWS, "desk,organizer\n-7,1\n-7,2\n-7,2\n1,4\n");
        let workload = Workload::read(folder.path()).unwrap();
        let sends = workload
            .sends
            .iter()
            .map(|it| (it.line, it.organizer, it.desk));
        let expected = [
            (0, -7, None),
            (1, -7, None),
            (1, 1, Some(-7)),
            (1, 2, Some(-7)),
        ];
        assert_eq!(Vec::from_iter(sends), expected);
        workload.write(folder.path()).unwrap();
        assert_eq!(Workload::read(folder.path()).unwrap(), workload);
        for bad in ["1,-7\n2,2\n", "1,-7\n2\n"] {
            write(FOLLOWS, bad);
            let complaint = Workload::read(folder.path()).unwrap_err().to_string();
            assert!(complaint.contains("follows.csv, line 2"), "{complaint}");
        }
    }

    #[test]
    fn complaints_name_the_file_and_line() {
        let complaint = |roster, sends: String| read(roster, sends).unwrap_err().to_string();
        assert!(complaint("1,2\n1,x\n", String::new()).contains("roster.csv, line 2"));
        for (good, bad) in [("vote", "party"), ("1.5", "-1"), ("[9, 3, 9]", "\"some\"")] {
            let sends = format!("{SEND}\n{}\n", SEND.replace(good, bad));
            assert!(complaint("", sends).contains("sends.jsonl, line 2"));
        }
    }

    #[test]
    fn damaged_files_never_panic() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut damage = |text: &str| {
            let mut bytes = text.as_bytes().to_vec();
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random();
            bytes
        };
        let refused = (0..300)
            .filter(|_| read(damage("organizer,member\n1,2\n"), damage(SEND)).is_err())
            .count();
        assert!(refused > 200);
    }
}
