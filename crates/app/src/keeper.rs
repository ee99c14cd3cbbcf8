//! The keeper. What it shows goes to JavaScript as JSON, in the shapes of web/types.d.ts.

use std::collections::BTreeMap;

use lantern_notification::{Invitation, MemberKey};
use lantern_phone::{
    Attempt, Choice, Clocks, EntryId, Error, Event, KeeperHalf, Kind, Lookup, Member, Preferences,
    RowChanges, Trouble, Who, Wishes,
};
use lantern_protocol::{Directories, OrganizerId, reply_drop};
use serde::Deserialize;
use serde_json::{Value, json};
use wasm_bindgen::prelude::*;

use crate::fault::fault;

const CLOCKS: Clocks = Clocks {
    steady_ms: || steady_ms() as u64,
    wall_ms: || wall_ms() as u64,
    zone_offset_s: |unix_ms| zone_offset_s(unix_ms as f64),
};

#[wasm_bindgen(raw_module = "./clocks.js")]
extern "C" {
    #[wasm_bindgen(js_name = wallMs)]
    fn wall_ms() -> f64;
    #[wasm_bindgen(js_name = steadyMs)]
    fn steady_ms() -> f64;
    #[wasm_bindgen(js_name = zoneOffsetS)]
    fn zone_offset_s(unix_ms: f64) -> i32;
}

#[wasm_bindgen]
extern "C" {
    /// An IndexedDB object store, in a transaction.
    #[wasm_bindgen(typescript_type = "IDBObjectStore")]
    pub type Table;
    #[wasm_bindgen(method)]
    fn put(this: &Table, value: Vec<u8>, key: &str);
    #[wasm_bindgen(method)]
    fn delete(this: &Table, key: &str);
}

/// It has no phone until the first join.
#[wasm_bindgen]
#[derive(Default)]
pub struct Keeper {
    phone: Option<KeeperHalf>,
    loaded: Vec<((i64, i64), Vec<u8>)>,
    writing: Option<RowChanges>,
    posting: Vec<Attempt>,
}

/// An invitation, on its way to being taken.
#[wasm_bindgen]
pub struct Joining {
    invitation: Invitation,
    lookup: Option<Lookup>,
    directories: Option<Directories>,
    /// That of the first answer.
    date_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "camelCase")]
enum Change {
    Block {
        organizer: OrganizerId,
        enrolment: u32,
        blocked: bool,
    },
    Watch {
        organizer: OrganizerId,
        watched: bool,
    },
    Carry {
        by_hand: bool,
    },
    Agree {
        choice: Choice,
    },
    Leave {
        organizer: OrganizerId,
        enrolment: u32,
    },
    Identify {
        organizer: OrganizerId,
        enrolment: u32,
        #[serde(rename = "sameAs")]
        same_as: u32,
    },
    Delete {
        ids: Vec<EntryId>,
    },
    DeleteForOne {
        ids: Vec<EntryId>,
    },
    Read {
        ids: Vec<EntryId>,
    },
    Prefer {
        muted: Vec<Kind>,
        quiet_hours: Option<String>,
        keep_ms: Option<u64>,
    },
}

#[wasm_bindgen]
impl Keeper {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    pub fn format() -> u32 {
        KeeperHalf::FORMAT
    }

    /// One stored row. All come before `open`.
    pub fn load(&mut self, key: &str, value: Vec<u8>) {
        let key = serde_json::from_str(key).ok();
        self.loaded.extend(key.map(|key| (key, value)));
    }

    pub fn open(&mut self, format: u32) -> Result<(), JsError> {
        let rows = std::mem::take(&mut self.loaded);
        self.phone = Some(KeeperHalf::open(format, rows, CLOCKS).map_err(fault)?);
        Ok(())
    }

    /// The start of a new reader, if one must begin.
    #[wasm_bindgen(js_name = newRun)]
    pub fn new_run(&mut self) -> Option<Vec<u8>> {
        self.phone.as_mut()?.new_run()
    }

    #[wasm_bindgen(js_name = endRun)]
    pub fn end_run(&mut self) {
        self.phone.iter_mut().for_each(KeeperHalf::end_run);
    }

    #[wasm_bindgen(js_name = goBack)]
    pub fn go_back(&mut self) -> Option<Vec<u8>> {
        self.phone.as_mut()?.go_back()
    }

    /// `made_ms` is by the wall clock.
    pub fn give(&mut self, reports: &[u8], made_ms: f64) {
        (self.phone.iter_mut()).for_each(|it| it.give(reports, made_ms as u64));
    }

    #[wasm_bindgen(getter = isBehind)]
    pub fn is_behind(&self) -> bool {
        self.phone.as_ref().is_some_and(KeeperHalf::is_behind)
    }

    /// Returns the news.
    pub fn step(&mut self) -> Result<String, JsError> {
        let events = self.phone.as_mut().map(KeeperHalf::step);
        let events = events.transpose().map_err(fault)?.into_iter().flatten();
        // Her connection is not at fault then, and the question has its own notification.
        let is_undecided =
            || (self.phone.as_ref()).is_some_and(|it| it.status().pace.is_undecided());
        let events = events.filter(|it| !(matches!(it, Event::CutOff) && is_undecided()));
        Ok(Value::from_iter(events.filter_map(news)).to_string())
    }

    pub fn announced(&mut self) {
        self.phone.iter_mut().for_each(KeeperHalf::announced);
    }

    /// Whether there is something to write. If so, `write` and `written` must follow.
    #[wasm_bindgen(js_name = beginWrite)]
    pub fn begin_write(&mut self) -> bool {
        self.writing = self.phone.as_ref().and_then(KeeperHalf::changes);
        self.writing.is_some()
    }

    pub fn write(&self, table: &Table) {
        for (key, value) in self.writing.iter().flat_map(RowChanges::iter) {
            let key = json!(key).to_string();
            match value {
                Some(value) => table.put(value.into(), &key),
                None => table.delete(&key),
            }
        }
    }

    pub fn written(&mut self, failure: Option<String>) {
        if let Some((phone, changes)) = self.phone.as_mut().zip(self.writing.take()) {
            phone.stored(changes, failure);
        }
    }

    /// The courier's errands, if any are due. `posted` must follow before there are more.
    #[wasm_bindgen(js_name = beginPosting)]
    pub fn begin_posting(&mut self) -> Option<String> {
        let phone = self.phone.as_mut().filter(|_| self.posting.is_empty())?;
        self.posting = phone.begin_posting(&mut rand::rng());
        let errand = |attempt: &Attempt| {
            let (posts, wanted) = attempt.plan();
            let posts = posts.map(|(relay, sealed)| {
                let address = [
                    relay.web_address.as_deref().unwrap_or_default(),
                    reply_drop::PATH,
                ];
                json!({ "address": address.concat(), "body": sealed[..] })
            });
            json!({ "posts": Value::from_iter(posts), "wanted": wanted })
        };
        (!self.posting.is_empty())
            .then(|| Value::from_iter(self.posting.iter().map(errand)).to_string())
    }

    /// Takes the HTTP statuses of each errand's posts.
    pub fn posted(&mut self, statuses: &str) -> Result<(), JsError> {
        let statuses: Vec<Vec<u16>> = serde_json::from_str(statuses)?;
        for (mut attempt, statuses) in self.posting.drain(..).zip(statuses) {
            statuses.into_iter().for_each(|it| attempt.answer(it));
            if let Some(phone) = &mut self.phone {
                phone.finish_posting(attempt);
            }
        }
        Ok(())
    }

    #[wasm_bindgen(getter = isByHand)]
    pub fn is_by_hand(&self) -> bool {
        self.phone.as_ref().is_some_and(KeeperHalf::is_by_hand)
    }

    /// What is asked never depends on the organizer. She has yet to say whether she carries her code, so a
    /// phone asks no relay, and leaves that to its reader. One that carries its codes asks nobody.
    pub fn consider(&self, text: &str) -> Result<Joining, JsError> {
        let invitation: Invitation = text.parse().map_err(Error::Invitation).map_err(fault)?;
        let directories = self.phone.as_ref().map(|it| it.directories().clone());
        (self
            .phone
            .iter()
            .try_for_each(|it| it.check_unspent(&invitation)))
        .map_err(fault)?;
        let federation = invitation.federation();
        let lookup = match &directories {
            None => Lookup::new(federation, None, |it| it.web_address.is_some()),
            Some(known) => Lookup::new(federation, Some(known), |_| false),
        };
        Ok(Joining {
            lookup: Some(lookup.map_err(fault)?).filter(|_| !self.is_by_hand()),
            invitation,
            directories,
            date_ms: None,
        })
    }

    /// Gives `joining` the versions that have come, once no question is left. Returns whether to wait,
    /// because they lack the organizer and the reader is still catching up.
    #[wasm_bindgen(js_name = awaitsOrganizer)]
    pub fn awaits_organizer(&self, joining: &mut Joining) -> Result<bool, JsError> {
        if let Some(lookup) = joining.lookup.take() {
            joining.directories = Some(lookup.finish().map_err(fault)?);
        }
        let Some((phone, found)) = self.phone.as_ref().zip(joining.directories.as_mut()) else {
            return Ok(false);
        };
        if phone.directories().latest().version > found.latest().version {
            found.clone_from(phone.directories());
        }
        let id = joining.invitation.organizer();
        Ok(!phone.has_verdict() && found.iter().all(|it| it.organizer(id).is_none()))
    }

    /// Those of whom to ask "Is this Ana, or someone else?"
    pub fn candidates(&self, joining: &Joining) -> String {
        let candidates = self
            .phone
            .as_ref()
            .map(|it| it.candidates(&joining.invitation));
        json!(candidates.unwrap_or_default()).to_string()
    }

    /// Those whose block ends if the invitation is theirs.
    pub fn blockers(&self, joining: &Joining) -> String {
        let blockers = (self.phone.as_ref()).map(|it| it.blockers(&joining.invitation));
        json!(blockers.unwrap_or_default()).to_string()
    }

    /// The enrolment that the invitation has made on this phone, or null.
    #[wasm_bindgen(js_name = madeBy)]
    pub fn made_by(&self, joining: &Joining) -> String {
        json!((self.phone.as_ref()).and_then(|it| it.made_by(&joining.invitation))).to_string()
    }

    /// What reading will trust and cost once she has joined.
    pub fn pace(&self, joining: &Joining) -> Result<String, JsError> {
        let organizer = joining.invitation.organizer();
        let pace = match &self.phone {
            Some(phone) => phone.pace_with(organizer),
            None => joining.new_phone()?.pace_with(organizer),
        };
        Ok(json!(pace).to_string())
    }

    /// `choice` is how she reads at the light pace.
    pub fn join(
        &mut self,
        joining: &Joining,
        same_as: Option<u32>,
        choice: Option<String>,
        by_hand: Option<bool>,
    ) -> Result<(), JsError> {
        let reads: Option<Choice> = serde_json::from_value(choice.into())?;
        let join = |phone: &mut KeeperHalf| {
            phone.add_directories(joining.directories.as_ref().ok_or(Error::NoDirectory)?)?;
            let wishes = Wishes { by_hand, reads };
            (phone.join_with(
                &joining.invitation,
                same_as.map(who),
                wishes,
                &mut rand::rng(),
            ))
            .map(drop)
        };
        if let Some(phone) = &mut self.phone {
            return join(phone).map_err(fault);
        }
        let mut phone = joining.new_phone()?;
        join(&mut phone).map_err(fault)?;
        joining.date_ms.inspect(|it| phone.date_join(*it));
        self.phone = Some(phone);
        Ok(())
    }

    pub fn change(&mut self, change: &str) -> Result<(), JsError> {
        let phone = self.phone.as_mut().ok_or_else(|| JsError::new("failed"))?;
        let changed = match serde_json::from_str(change)? {
            Change::Block {
                organizer,
                enrolment,
                blocked,
            } => phone.set_blocked(organizer, enrolment, blocked),
            Change::Leave {
                organizer,
                enrolment,
            } => phone.leave(organizer, enrolment).map(drop),
            Change::Identify {
                organizer,
                enrolment,
                same_as,
            } => phone.identify(organizer, enrolment, who(same_as)),
            Change::Watch { organizer, watched } => phone.set_watched(organizer, watched),
            Change::Carry { by_hand } => {
                phone.set_by_hand(by_hand);
                Ok(())
            }
            Change::Agree { choice } => phone.agree(choice),
            Change::Delete { ids } => phone.delete(&ids).map(drop),
            Change::DeleteForOne { ids } => phone.delete_for_one(&ids).map(drop),
            Change::Read { ids } => {
                phone.mark_read(&ids);
                Ok(())
            }
            Change::Prefer {
                muted,
                quiet_hours,
                keep_ms,
            } => (quiet_hours.map(|it| it.parse()).transpose()).map(|quiet_hours| {
                phone.set_preferences(Preferences {
                    muted,
                    quiet_hours,
                    keep_ms,
                    proxy: None,
                })
            }),
        };
        changed.map_err(fault)
    }

    pub fn phone(&self) -> Option<String> {
        let phone = self.phone.as_ref()?;
        let preferences = phone.preferences();
        let replies = phone.replies().map(|(number, it)| (number, it.to_string()));
        let view = json!({
            "status": phone.status(),
            "postings": phone.postings(),
            "by_hand": phone.is_by_hand(),
            "has_verdict": phone.has_verdict(),
            "replies": BTreeMap::from_iter(replies),
            "preferences": {
                "muted": preferences.muted,
                "quiet_hours": preferences.quiet_hours.map(|it| it.to_string()),
                "keep_ms": preferences.keep_ms,
            },
        });
        Some(view.to_string())
    }

    pub fn inbox(&self) -> String {
        let inbox = self.phone.as_ref().map(|phone| {
            let listed = phone.inbox().into_iter().map(|entry| {
                let unread = !phone.is_read(&entry.alert);
                let mut entry = json!(entry);
                entry["unread"] = unread.into();
                entry
            });
            Vec::from_iter(listed)
        });
        let blocked = self.phone.as_ref().map(KeeperHalf::blocked_alerts);
        json!({ "inbox": inbox.unwrap_or_default(), "blocked": blocked.unwrap_or_default() })
            .to_string()
    }
}

#[wasm_bindgen]
impl Joining {
    /// What to fetch next, if anything. An address without a host is under the app's own.
    pub fn question(&self) -> Option<String> {
        let question = self.lookup.as_ref()?.question()?;
        let relay = question.relay.and_then(|it| it.web_address.as_deref());
        Some([relay.unwrap_or("."), &question.path].concat())
    }

    /// A status of 0 is no answer.
    pub fn answer(&mut self, status: u16, body: Vec<u8>, date_ms: Option<f64>) {
        self.date_ms = self.date_ms.or(date_ms.map(|it| it as u64));
        let answer = (status == 200).then_some(body.into());
        if let Some(lookup) = &mut self.lookup {
            lookup.answer(answer.ok_or(Trouble::Status(status)), &mut rand::rng());
        }
    }

    /// Whose invitation it is, once the keeper awaits nothing.
    pub fn offer(&self) -> Result<String, JsError> {
        let id = self.invitation.organizer();
        let versions = self.directories.iter().flat_map(|it| it.iter().rev());
        let mut names = versions.filter_map(|it| Some((&it.name, &it.organizer(id)?.name)));
        let (federation, organizer) = names
            .next()
            .ok_or_else(|| fault(Error::UnknownOrganizer(id)))?;
        Ok(json!({ "federation": federation, "organizer": organizer }).to_string())
    }
}

impl Joining {
    fn new_phone(&self) -> Result<KeeperHalf, JsError> {
        let directories = self
            .directories
            .clone()
            .ok_or_else(|| fault(Error::NoDirectory))?;
        let member = Member::new(MemberKey::generate(&mut rand::rng()));
        Ok(KeeperHalf::create(directories, member, CLOCKS))
    }
}

/// Her answer is an enrolment's number, or 0 for someone else.
fn who(same_as: u32) -> Who {
    match same_as {
        0 => Who::SomeoneElse,
        enrolment => Who::SameAs { enrolment },
    }
}

/// What may raise a notification. The status has all else.
fn news(event: Event) -> Option<Value> {
    Some(match event {
        Event::Shown(alert) => json!({ "is": "alert", "alert": alert }),
        Event::Silent(_) => json!({ "is": "silent" }),
        Event::Enrolment {
            organizer_name,
            enrolment,
            ..
        } => json!({ "is": "enrolment", "organizer": organizer_name, "enrolment": enrolment }),
        Event::Revoked { organizer_name, .. } | Event::Unreadable { organizer_name, .. } => {
            json!({ "is": "unreachable", "organizer": organizer_name })
        }
        Event::Computer {
            organizer,
            organizer_name,
            off_since_ms,
            watched: true,
        } => {
            json!({ "is": "computer", "id": organizer, "organizer": organizer_name, "offSinceMs": off_since_ms })
        }
        Event::PaceQuestion(pace) => json!({ "is": "paceQuestion", "pace": pace }),
        Event::PaceNotice(pace) => json!({ "is": "paceNotice", "pace": pace }),
        Event::TooOld => json!({ "is": "tooOld" }),
        Event::CutOff => json!({ "is": "cutOff" }),
        Event::Current => json!({ "is": "current" }),
        _ => return None,
    })
}
