//! What a change may read while it is applied, and where it leaves its doubts.

use lantern_protocol::{Directories, Directory, Round};

use crate::doubt::{Doubt, Remark};
use crate::survey::Survey;

pub(crate) struct Outline<'a> {
    pub survey: &'a Survey,
    /// The round in which the change is to take effect.
    pub from: Round,
    pub doubts: Vec<Doubt>,
    pub remarks: Vec<Remark>,
}

impl<'a> Outline<'a> {
    pub fn new(survey: &'a Survey, delay_s: u32) -> Self {
        Self {
            from: survey.round_in(delay_s),
            survey,
            doubts: Vec::new(),
            remarks: Vec::new(),
        }
    }

    pub fn directories(&self) -> &'a Directories {
        &self.survey.directories
    }

    /// The versions that have been in force or will be. What only a void one lists never happened.
    pub fn effective(&self) -> impl DoubleEndedIterator<Item = &'a Directory> + use<'a> {
        let directories = self.directories();
        let versions = directories.iter().map(|it| &**it);
        versions.filter(|it| directories.at(it.activation).version == it.version)
    }
}
