//! Finding `lantern`.

use std::io;
use std::path::PathBuf;

/// The program under test, which is built and installed beside this one.
pub(crate) fn lantern() -> io::Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("lantern"))
}
