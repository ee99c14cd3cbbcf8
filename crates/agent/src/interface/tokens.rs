//! Lasting tokens, and acting as the script that holds one.

use std::time::Duration;

use subtle::ConstantTimeEq;

use super::Agent;
use crate::duties::tokens;
use crate::roster::person::check_label;
use crate::{Answer, Error, Grant, Issued, Login, Result, SendGrant, Token};

/// Relays usually have their say within a second of a start.
const HEARING_POLLS: usize = 50;
const HEARING_POLL: Duration = Duration::from_millis(100);

impl Agent {
    pub async fn tokens(&self) -> Result<Vec<Token>> {
        self.check_owner()?;
        self.perform(|_, books| tokens::list(books)).await
    }

    pub async fn add_token(&self, name: String, may: Grant) -> Result<Issued> {
        self.check_owner()?;
        if let Grant::Send(SendGrant {
            texts_by: Some(field),
            pass_on: false,
            ..
        }) = &may
        {
            check_label("a field's name", field)?;
            // A slice at a time, so that looking for the field holds up no alert.
            self.values(field.clone()).await?;
        }
        self.perform(move |dispatch, books| tokens::add(dispatch, books, &name, may))
            .await
    }

    /// Gives it a new secret, which ends the old one.
    pub async fn renew_token(&self, name: String) -> Result<Issued> {
        self.check_owner()?;
        self.perform(move |dispatch, books| tokens::renew(dispatch, books, &name))
            .await
    }

    pub async fn revoke_tokens(&self, names: Vec<String>) -> Result<()> {
        self.check_owner()?;
        self.perform(move |dispatch, books| tokens::revoke(dispatch, books, &names))
            .await
    }

    /// A wrong secret costs the worker nothing.
    pub(super) async fn scripts_login(&self, secret: &[u8]) -> Result<Login> {
        let hash = crate::tokens::hash(secret);
        let pass = (self
            .passes
            .lock()
            .iter()
            .find(|it| it.hash.ct_eq(&hash).into()))
        .cloned();
        let login = Login::of_script(pass.ok_or(Error::BadToken)?);
        let script = self.acting_as(login.clone());
        for _ in 0..HEARING_POLLS {
            match script.ask(&self.queues.prompt, |_| Ok(())).await {
                Err(Error::Unheard) => tokio::time::sleep(HEARING_POLL).await,
                outcome => return outcome.map(|()| login),
            }
        }
        Err(Error::Unheard)
    }

    /// Whoever keeps the roster must not reword an alert through it.
    pub(super) fn check_answers(&self, answers: &[Answer]) -> Result<()> {
        match self.login.script.is_some() && answers.iter().any(|it| it.take_new) {
            true => Err(Error::NotGranted("give unsent alerts new values".into())),
            false => Ok(()),
        }
    }
}
