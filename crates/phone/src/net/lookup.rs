//! A [`Lookup`] on real sockets.

use std::time::Duration;

use lantern_protocol::{Directories, fresh};

use super::client::{Client, ClientError};
use super::control::Control;
use super::endpoint::Endpoint;
use crate::error::Error;
use crate::lookup::Lookup;

/// Nothing can stand in for the app's address, while another relay can for a slow one.
const APP_LIMIT: Duration = Duration::from_secs(30);
const RELAY_LIMIT: Duration = Duration::from_secs(5);

pub(crate) fn look_up(
    mut lookup: Lookup,
    app: &str,
    control: &Control,
) -> Result<Directories, Error> {
    let app = Endpoint::cache(app).ok_or(Error::NoDirectory)?;
    let mut app = Client::at(app, APP_LIMIT).under(control);
    while let Some(question) = lookup.question() {
        let answer = match question.relay {
            Some(relay) => (Client::new(relay, RELAY_LIMIT).under(control)).get(&question.path),
            None => app.get(&question.path),
        };
        let trouble = |(ClientError::Failed(it) | ClientError::Refused(it, _))| it;
        lookup.answer(answer.map_err(trouble), &mut fresh::rng());
    }
    lookup.finish()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use lantern_local_federation::founding;
    use lantern_notification::{InvitationSecret, MemberKey};
    use lantern_protocol::{OrganizerId, PageNumber, Settings};

    use super::*;
    use crate::{Member, Phone};

    #[test]
    fn a_phone_asks_only_about_an_unknown_organizer_and_only_through_its_proxy() {
        let [direct, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [direct_at, proxy_at] =
            [&direct, &proxy].map(|it| it.local_addr().unwrap().to_string());
        let (rng, addresses) = (
            &mut fresh::rng(),
            vec![(String::new(), direct_at.clone()); 2],
        );
        let local = founding::local(Settings::sized_for(2, 1), &addresses, &[1], rng).unwrap();
        let (key, member) = (
            local.directory.federation.0,
            Member::new(MemberKey::generate(rng)),
        );
        let directories = Directories::new(local.directory).unwrap();
        let mut phone = Phone::in_memory(directories, member, PageNumber(0));
        (phone.set_preferences(|it| it.proxy = Some(proxy_at))).unwrap();
        // It hangs up on the app's address and on both relays.
        let proxy = std::thread::spawn(move || proxy.incoming().take(3).count());
        let mut look_up = |organizer| {
            let secret = InvitationSecret::generate(OrganizerId(organizer), key, 0, rng);
            Phone::look_up(
                Some(&phone),
                secret.invitation(),
                &format!("http://{direct_at}"),
            )
        };
        assert!(look_up(0).unwrap().is_none());
        assert!(look_up(1).unwrap().is_some());
        direct.set_nonblocking(true).unwrap();
        assert!(direct.accept().is_err());
        assert_eq!(proxy.join().unwrap(), 3);
    }
}
