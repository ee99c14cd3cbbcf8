//! New pages that wait for the member's word, though by the directory's plan none should.
//!
//! The phone may have a version that the relays lack, or that her shard puts off. The keeper would not
//! know what to ask her, so it is told, once a certified page bears that out.

use crate::reader::paces::Hint;
use crate::reader::progress::Progress;
use crate::reader::reading::Reading;
use crate::reader::survey::Survey;
use crate::report::Report;

#[derive(Default)]
pub(super) struct Unplanned {
    survey: Option<Box<Survey>>,
    /// The version that the keeper was last told of.
    told: Option<u32>,
}

impl Unplanned {
    pub fn is_idle(&self) -> bool {
        self.survey.is_none()
    }

    /// For a hint about a new page that the phone cannot follow.
    pub fn suspect(&mut self, reading: &mut Reading, page: u64, Hint { version, source }: Hint) {
        let waits =
            reading.directories.version(version).is_some() && reading.way(version).is_none();
        let is_new = reading
            .newest()
            .is_none_or(|it| it.number.0 < page && it.directory <= version);
        if waits && is_new && self.is_idle() && self.told != Some(version) {
            self.survey = Some(Survey::of(reading, source, page).into());
        }
    }

    pub async fn listen(&mut self, reading: &mut Reading, progress: &Progress) {
        let Some(mut survey) = self.survey.take() else {
            return;
        };
        // Its source has been left already.
        _ = survey.listen(reading).await;
        let page = survey.from(progress.top()).next();
        match page.filter(|it| reading.way(it.directory).is_none()) {
            Some(page) => {
                self.told = Some(page.directory);
                reading.report(Report::Unplanned(page.directory));
            }
            None => self.survey = Some(survey).filter(|it| !it.is_idle()),
        }
    }
}
