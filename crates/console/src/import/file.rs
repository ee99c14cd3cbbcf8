//! From a file's bytes to its list of people.

use lantern_agent::{Group, Roles};

use super::blocks::OnRoster;
use super::options::Choices;
use super::{Error, List, MAX_FILE_BYTES, Options, Report, delimited, layout, workbook};

/// The people in a CSV, xlsx or ods file. `report` is filled in on the way, even if reading fails.
/// `groups` are those on the roster, and `roles` are from earlier imports.
pub fn read(
    file: impl AsRef<[u8]>,
    options: &Options,
    groups: &[Group],
    roles: &Roles,
    report: &mut Report,
) -> Result<List, Error> {
    read_onto(
        file,
        Choices { options, roles },
        groups,
        &|ids| Ok(ids.iter().map(|_| None).collect()),
        report,
    )
}

/// The same, with no question about rows and cells that the roster has already.
pub(super) fn read_onto(
    file: impl AsRef<[u8]>,
    choices: Choices,
    groups: &[Group],
    on_roster: OnRoster,
    report: &mut Report,
) -> Result<List, Error> {
    let table = match file.as_ref() {
        bytes if bytes.len() > MAX_FILE_BYTES => return Err(Error::file_too_large()),
        bytes @ [b'P', b'K', 3, 4, ..] => workbook::read(bytes, choices, &mut report.sheets)?,
        [0xd0, 0xcf, 0x11, 0xe0, ..] => {
            return Err(Error::Unreadable(
                "this is an old .xls file, or one with a password; save it as xlsx, ods or CSV"
                    .into(),
            ));
        }
        bytes => delimited::read(bytes, choices)?,
    };
    drop(file);
    let layout = layout::Layout::find(&table, choices, report)?;
    List::gather(table, layout, choices, groups, on_roster, report)
}
