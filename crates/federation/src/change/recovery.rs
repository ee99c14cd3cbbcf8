//! Taking the federation back with the recovery key.

use std::path::PathBuf;

use lantern_protocol::Directory;

use crate::error::Error;
use crate::outline::Outline;

#[derive(Clone, Debug, clap::Args)]
pub struct Recovery {
    pub file: PathBuf,
    /// Undo all that was signed after this version.
    #[arg(long, value_name = "VERSION")]
    pub back_to: Option<u32>,
}

impl Recovery {
    pub(super) fn versions(&self, outline: &mut Outline) -> Result<Vec<Directory>, Error> {
        let (survey, directories) = (outline.survey, outline.directories());
        let trusted = match self.back_to {
            Some(version) => directories.version(version).ok_or(Error::NoSuchVersion)?,
            None => survey.in_force(),
        };
        // The thief's plans become void only if this takes effect no later than they do.
        let coming = directories.current_and_coming(survey.now_ms()).skip(1);
        let from = coming.map(|it| it.activation).fold(outline.from, Ord::min);
        Ok(vec![trusted.taking_effect(from)])
    }
}
