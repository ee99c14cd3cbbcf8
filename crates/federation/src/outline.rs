//! What a change may read while it is applied, and where it leaves its doubts.

use lantern_protocol::{Directories, Directory, Round};

use crate::doubt::{Doubt, Remark};
use crate::survey::Survey;
use crate::timeline::Timeline;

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

    pub fn effective(&self) -> std::vec::IntoIter<&'a Directory> {
        Timeline::of(self.directories()).effective().into_iter()
    }
}
