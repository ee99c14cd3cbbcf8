//! The phone library for Kotlin, Swift and Python. docs/phone-library.md describes it.

mod types;

use std::path::PathBuf;
use std::sync::Arc;

use lantern_notification::MemberKey;
use lantern_phone::{self as phone, Choice, EnrolmentStatus, Member, Options, Who};
use lantern_protocol::{Directories, OrganizerId, SignedDirectory, fresh};
use types::{Event, InboxEntry, Left, Posting, Preferences, Reads, Status};

uniffi::setup_scaffolding!();

/// Its message says what to do next.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum PhoneError {
    /// The folder holds no phone yet.
    #[error(transparent)]
    NoPhone(phone::Error),
    /// An invitation, a directory or an option is unusable. Nothing has changed.
    #[error(transparent)]
    Refused(phone::Error),
    #[error(transparent)]
    Storage(phone::Error),
}

/// A phone in a folder. Every method may be called from any thread, also during `run`.
#[derive(uniffi::Object)]
pub struct Phone(PathBuf);

/// Stops, wakes and meters one run.
#[derive(uniffi::Object)]
pub struct Control(phone::Control);

#[uniffi::export(callback_interface)]
pub trait Listener: Send + Sync {
    /// Called on the thread that called `run`. It must not throw, or use the network.
    fn on_event(&self, event: Event);
}

#[uniffi::export]
impl Phone {
    /// Makes a member's key. `directories` are the federation's signed files, from version 1 on. That is
    /// her word for the paces in them, so show her the status's `pace` before the first run.
    #[uniffi::constructor]
    pub fn create(folder: String, directories: Vec<Vec<u8>>) -> Result<Self, PhoneError> {
        let member = Member::new(MemberKey::generate(&mut fresh::rng()));
        phone::Phone::create(folder.as_ref(), parse(directories)?, member)?;
        Ok(Self(folder.into()))
    }

    #[uniffi::constructor]
    pub fn open(folder: String) -> Result<Self, PhoneError> {
        phone::Phone::open(folder.as_ref())?;
        Ok(Self(folder.into()))
    }

    /// Takes newer versions that came by hand, from version 1 on.
    pub fn add_directories(&self, directories: Vec<Vec<u8>>) -> Result<(), PhoneError> {
        Ok(self.load()?.add_directories(&parse(directories)?)?)
    }

    /// Takes an invitation, and returns the reply code, which `post` or a run sends. It lifts that
    /// person's block. If there are `candidates`, it is refused without `who`.
    #[uniffi::method(default(who = None))]
    pub fn join(&self, invitation: String, who: Option<Who>) -> Result<String, PhoneError> {
        let invitation = invitation.parse().map_err(phone::Error::Invitation)?;
        Ok(self.load()?.join_as(&invitation, who)?.reply.to_string())
    }

    /// Those of whom to ask "Is this Ana, or someone else?" before joining. Usually there are none.
    pub fn candidates(&self, invitation: String) -> Result<Vec<EnrolmentStatus>, PhoneError> {
        let invitation = invitation.parse().map_err(phone::Error::Invitation)?;
        Ok(self.load()?.candidates(&invitation))
    }

    /// Says whom an enrolment is for, in place of any earlier answer.
    pub fn identify(&self, organizer: u32, enrolment: u32, who: Who) -> Result<(), PhoneError> {
        Ok(self
            .load()?
            .identify(OrganizerId(organizer), enrolment, who)?)
    }

    /// Leaves for the person whom that enrolment is for. Without one, it is refused if the organizer has
    /// several people on this phone. `post` or a run sends the codes.
    pub fn leave(&self, organizer: u32, enrolment: Option<u32>) -> Result<Vec<Left>, PhoneError> {
        let left = self.load()?.leave(OrganizerId(organizer), enrolment)?;
        Ok(left.into_iter().map(Into::into).collect())
    }

    /// The same for all of them.
    pub fn leave_for_everyone(&self, organizer: u32) -> Result<Vec<Left>, PhoneError> {
        let left = self.load()?.leave_for_everyone(OrganizerId(organizer))?;
        Ok(left.into_iter().map(Into::into).collect())
    }

    /// Posts the codes that are due, and blocks until relays have answered. A run does so by itself.
    pub fn post(&self) -> Result<(), PhoneError> {
        Ok(self.load()?.post()?)
    }

    /// How far each leave code and each unconfirmed reply has got. One that is not here goes by hand.
    pub fn postings(&self) -> Result<Vec<Posting>, PhoneError> {
        Ok(self
            .load()?
            .postings()
            .into_iter()
            .map(Into::into)
            .collect())
    }

    /// While this is set no code is posted, and the member carries each to her organizer.
    pub fn set_by_hand(&self, by_hand: bool) -> Result<(), PhoneError> {
        Ok(self.load()?.set_by_hand(by_hand)?)
    }

    pub fn is_by_hand(&self) -> Result<bool, PhoneError> {
        Ok(self.load()?.is_by_hand())
    }

    /// Erases these alerts and those that they correct, and returns how many went. Give their `enrolment`,
    /// or an id that several people on the phone have is refused.
    #[uniffi::method(default(enrolment = None))]
    pub fn delete(&self, ids: Vec<u64>, enrolment: Option<u32>) -> Result<u64, PhoneError> {
        let ids = ids.into_iter().map(phone::AlertId);
        let ids = Vec::from_iter(ids.map(|id| phone::EntryId { id, enrolment }));
        Ok(self.load()?.delete(&ids)? as u64)
    }

    pub fn preferences(&self) -> Result<Preferences, PhoneError> {
        Ok(self.load()?.preferences().clone().into())
    }

    pub fn set_preferences(&self, preferences: Preferences) -> Result<(), PhoneError> {
        let preferences = preferences.try_into()?;
        Ok(self.load()?.set_preferences(|set| *set = preferences)?)
    }

    /// While this is set, her alerts go silently to `blocked_alerts`, but for corrections of what is in
    /// the inbox. It is refused if the organizer has several people on this phone.
    pub fn set_blocked(&self, organizer: u32, blocked: bool) -> Result<(), PhoneError> {
        Ok(self.load()?.set_blocked(OrganizerId(organizer), blocked)?)
    }

    /// The same for one of the people who share the phone, whom that enrolment is for.
    pub fn set_blocked_for(
        &self,
        organizer: u32,
        enrolment: u32,
        blocked: bool,
    ) -> Result<(), PhoneError> {
        Ok((self.load()?).set_blocked_for(OrganizerId(organizer), enrolment, blocked)?)
    }

    /// For the organizer herself or a colleague, who wants to be warned when her computer is off.
    pub fn set_watched(&self, organizer: u32, watched: bool) -> Result<(), PhoneError> {
        Ok(self.load()?.set_watched(OrganizerId(organizer), watched)?)
    }

    /// Gives the member's word for a way of reading, at a pace that is in force or announced.
    pub fn agree(&self, choice: Choice) -> Result<(), PhoneError> {
        Ok(self.load()?.agree(choice)?)
    }

    pub fn status(&self) -> Result<Status, PhoneError> {
        Ok(self.load()?.status().into())
    }

    /// Every alert, once, newest first.
    pub fn inbox(&self) -> Result<Vec<InboxEntry>, PhoneError> {
        Ok(self.load()?.inbox().into_iter().map(Into::into).collect())
    }

    /// The alerts that were read during a block, newest first.
    pub fn blocked_alerts(&self) -> Result<Vec<InboxEntry>, PhoneError> {
        let entries = self.load()?.blocked_alerts();
        Ok(entries.into_iter().map(Into::into).collect())
    }

    /// Reads the bucket until `control` is stopped. It blocks, so give it a thread.
    pub fn run(
        &self,
        reads: Reads,
        control: Arc<Control>,
        listener: Box<dyn Listener>,
    ) -> Result<(), PhoneError> {
        let tell = |event| {
            Event::of(event)
                .into_iter()
                .for_each(|event| listener.on_event(event))
        };
        Ok(self.load()?.run(&Options::from(reads), &control.0, tell)?)
    }
}

impl Phone {
    fn load(&self) -> Result<phone::Phone, phone::Error> {
        phone::Phone::open(&self.0)
    }
}

#[uniffi::export]
impl Control {
    #[uniffi::constructor]
    fn new() -> Self {
        Self(phone::Control::default())
    }

    pub fn stop(&self) {
        self.0.stop();
    }

    /// Passes on the bucket's wake-up push to a dozing phone.
    pub fn push(&self) {
        self.0.push();
    }

    /// Call this when the phone has moved to another network, so that it chooses its relays afresh.
    pub fn network_changed(&self) {
        self.0.network_changed();
    }

    /// Both directions, TLS included.
    pub fn wire_bytes(&self) -> u64 {
        self.0.wire_bytes()
    }
}

impl From<phone::Error> for PhoneError {
    fn from(error: phone::Error) -> Self {
        use phone::Error::*;
        match error {
            NoPhone(_) => Self::NoPhone(error),
            UnknownFormat(_) | Damaged | Database(_) | Io(_) => Self::Storage(error),
            _ => Self::Refused(error),
        }
    }
}

fn parse(files: Vec<Vec<u8>>) -> Result<Directories, phone::Error> {
    let versions = files
        .into_iter()
        .map(|file| SignedDirectory::parse_for_phone(file.into()));
    Ok(Directories::from_versions(versions)?)
}
