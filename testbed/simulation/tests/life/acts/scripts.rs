//! Scripts with tokens: one sends to a group, and one keeps the roster.

use lantern_agent::{Agent, Audience, Change, Draft, Error, Grant, SendGrant, SimulatedAgent};
use rand::seq::IndexedRandom;

use super::alerts::{KINDS, kind};
use super::names::renaming;
use super::people::{GROUPS, import_answering, person};
use crate::ledger::{Aim, Thing};
use crate::life::Life;

const SENDER: &str = "weather";
const KEEPER: &str = "database";

pub struct Scripts {
    /// The only one that the sender may name.
    pub group: &'static str,
    senders_secret: String,
    keepers_secret: String,
    /// With this sender's token. It numbers the idempotency keys.
    sent: usize,
}

impl Life {
    /// It comes before any backup, so no restore forgets it.
    pub fn add_tokens(&mut self, organizer: usize) {
        let group = self.ledger.roster(organizer).values().next().unwrap().group;
        self.tell("tokens", format!("organizer {organizer}'s, for {group}"));
        let sender = Grant::Send(SendGrant {
            groups: vec![self.ledger.names(organizer).of(Thing::Group(group))],
            everyone: false,
            kinds: KINDS.map(kind).into(),
            per_hour: 1000,
            texts_by: None,
            pass_on: false,
        });
        let [senders_secret, keepers_secret] =
            [(SENDER, sender), (KEEPER, Grant::Roster)].map(|(name, may)| {
                let add = |it: Agent| async move { it.add_token(name.into(), may).await };
                self.call(organizer, add).unwrap().token
            });
        let scripts = Scripts {
            group,
            senders_secret,
            keepers_secret,
            sent: 0,
        };
        self.scripts.insert(organizer, scripts);
    }

    /// New tokens get the names of revoked ones, and the new script numbers its keys from the start.
    pub fn replace_tokens(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        (self.scripts.get(&organizer)?.sent > 0).then_some(())?;
        let is_idle = self.open_alert(organizer).is_none();
        (is_idle && !self.backups.contains_key(&organizer)).then_some(())?;
        let names = vec![SENDER.into(), KEEPER.into()];
        self.call(organizer, |it| async move { it.revoke_tokens(names).await })
            .unwrap();
        self.add_tokens(organizer);
        Some(())
    }

    /// A restore erases their secrets.
    pub(super) fn renew_tokens(&mut self, organizer: usize) -> Option<()> {
        self.scripts.get(&organizer)?;
        let secrets = [SENDER, KEEPER].map(|name| {
            let renew = |it: Agent| async move { it.renew_token(name.into()).await };
            self.call(organizer, renew).unwrap().token
        });
        let scripts = self.scripts.get_mut(&organizer)?;
        [scripts.senders_secret, scripts.keepers_secret] = secrets;
        Some(())
    }

    /// It tries the other group first. Each has the name that it has today.
    pub fn send_by_script(&mut self) -> Option<()> {
        let (organizer, script) = self.script(|it| &it.senders_secret)?;
        let scripts = self.scripts.get_mut(&organizer)?;
        let (own, key) = (scripts.group, scripts.sent.to_string());
        let other = *GROUPS.iter().find(|it| **it != own)?;
        let stray = Draft {
            to: Audience::Group(self.ledger.names(organizer).of(Thing::Group(other))),
            text: "Not for this group".into(),
            ..Draft::default()
        };
        let refused = self.town.call(organizer, script.send(stray));
        assert!(
            matches!(refused, Err(Error::NotGranted(_))),
            "the token for {own} may name {other}: {refused:?}"
        );
        let aim = Aim::Group(own);
        self.ledger.audience(organizer, &aim).next()?;
        let version = self.new_version(organizer, None, false);
        let draft = Draft {
            key: Some(key),
            to: self.audience(organizer, &aim),
            ..self.draft(&version)
        };
        let index = self.ledger.versions.len();
        self.tell(
            "script",
            format!("#{index} by organizer {organizer} to {own}"),
        );
        let accepted = self.town.call(organizer, script.send(draft));
        let accepted = accepted.unwrap_or_else(|it| panic!("the token for {own} is refused: {it}"));
        assert!(!accepted.repeat, "#{index} is taken for another token's");
        self.scripts.get_mut(&organizer)?.sent += 1;
        self.ledger.versions.push(version);
        self.ids.push(accepted.alert);
        self.ledger.start(index, &aim);
        Some(())
    }

    /// The roster's keeper can neither store an invitation nor reword a scheduled alert.
    pub fn overreach_by_script(&mut self) -> Option<()> {
        let (organizer, script) = self.script(|it| &it.keepers_secret)?;
        self.tell("overreach", format!("organizer {organizer}'s script"));
        let names = self.ledger.names(organizer).clone();
        let mut hers = (self.ledger.versions.iter()).filter(|it| it.organizer == organizer);
        if hers.any(|it| it.is_waiting && it.values.is_some()) {
            let answer = renaming(&names, Thing::CodeField, "name}}, stay home, {{id");
            let import = import_answering(script.clone(), Vec::new(), vec![answer]);
            let outcome = self.town.call(organizer, import);
            assert!(outcome.is_err(), "a field's name rewords an alert");
        }
        let roster = self.ledger.roster(organizer).values();
        let uninvited =
            Vec::from_iter(roster.filter(|it| it.phone.is_none() && it.enrolment.is_none()));
        let mut person = person(uninvited.choose(&mut self.rng)?, &names);
        let ids = vec![person.id.clone()];
        let invited = self.call(organizer, |it| async move { it.invite(ids, false).await });
        (person.fields).insert("Link".into(), invited.unwrap().remove(0).invitation);
        let import = import_answering(script, vec![Change::Put(person)], Vec::new());
        let outcome = self.town.call(organizer, import);
        assert!(outcome.is_err(), "the roster stores an invitation");
        Some(())
    }

    /// An agent takes no token until it has heard from the relays.
    fn script(&mut self, secret: fn(&Scripts) -> &String) -> Option<(usize, Agent)> {
        let organizer = self.organizer()?;
        let secret = secret(self.scripts.get(&organizer)?).clone();
        let script = self.call(organizer, |it| SimulatedAgent::as_script(it, secret));
        self.listen();
        self.note_starts(organizer);
        match script {
            Err(Error::Unheard) => None,
            script => Some((organizer, script.unwrap())),
        }
    }
}
