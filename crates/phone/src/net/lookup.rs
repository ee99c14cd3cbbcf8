//! A [`Lookup`] on real sockets.

use std::time::Duration;

use lantern_protocol::{Directories, fresh};

use super::client::{Client, ClientError};
use super::control::Control;
use super::endpoint::Endpoint;
use crate::error::Error;
use crate::lookup::Lookup;

/// For a source that nothing can stand in for.
const ONLY_SOURCE_LIMIT: Duration = Duration::from_secs(30);
const LIMIT: Duration = Duration::from_secs(5);

pub struct LookedUp {
    pub directories: Directories,
    /// The date of the app's first answer, for [`Phone::date_join`](crate::Phone::date_join).
    pub date_ms: Option<u64>,
}

pub(crate) fn look_up(mut lookup: Lookup, app: &str, control: &Control) -> Result<LookedUp, Error> {
    let app = Endpoint::cache(app).ok_or(Error::NoDirectory)?;
    let limit = match lookup.knows_relays() {
        true => LIMIT,
        false => ONLY_SOURCE_LIMIT,
    };
    let (mut app, mut date_ms) = (Client::at(app, limit).under(control), None);
    while let Some(question) = lookup.question() {
        let answer = match question.relay {
            Some(relay) => (Client::new(relay, LIMIT).under(control)).get(&question.path),
            None => app.get(&question.path),
        };
        date_ms = date_ms.or(app.date_ms());
        let trouble = |(ClientError::Failed(it) | ClientError::Refused(it, _))| it;
        lookup.answer(answer.map_err(trouble), &mut fresh::rng());
    }
    Ok(LookedUp {
        directories: lookup.finish()?,
        date_ms,
    })
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use lantern_local_federation::founding;
    use lantern_notification::{InvitationSecret, MemberKey};
    use lantern_protocol::{OrganizerId, PageNumber, Settings};

    use super::*;
    use crate::{Member, Phone};

    #[test]
    fn the_date_of_the_apps_answer_is_kept() {
        let app = TcpListener::bind("127.0.0.1:0").unwrap();
        let (at, rng) = (app.local_addr().unwrap().to_string(), &mut fresh::rng());
        let addresses = vec![(String::new(), at.clone()); 2];
        let local = founding::local(Settings::sized_for(2, 1), &addresses, &[1], rng).unwrap();
        let slip = InvitationSecret::generate(OrganizerId(0), local.directory.federation.0, 0, rng);
        std::thread::spawn(move || {
            let (mut socket, file) = (app.accept().unwrap().0, local.directory.bytes());
            (BufReader::new(&socket).lines()).find(|it| it.as_ref().unwrap().is_empty());
            let head = "HTTP/1.1 200 OK\r\nDate: Fri, 02 Jan 1970 00:00:00 GMT";
            write!(socket, "{head}\r\nContent-Length: {}\r\n\r\n", file.len()).unwrap();
            socket.write_all(file).unwrap();
        });
        let found = Phone::look_up(None, slip.invitation(), &format!("http://{at}"));
        assert_eq!(found.unwrap().unwrap().date_ms, Some(86_400_000));
    }

    #[test]
    fn a_phone_asks_alike_about_any_organizer_only_through_its_proxy_and_never_by_hand() {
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
        // It hangs up on the app's address and on both relays, for each organizer.
        let proxy = std::thread::spawn(move || proxy.incoming().take(6).count());
        let mut look_up = |phone: &Phone, organizer| {
            let secret = InvitationSecret::generate(OrganizerId(organizer), key, 0, rng);
            Phone::look_up(
                Some(phone),
                secret.invitation(),
                &format!("http://{direct_at}"),
            )
        };
        for by_hand in [true, false] {
            phone.set_by_hand(by_hand).unwrap();
            for organizer in [0, 1] {
                assert_eq!(look_up(&phone, organizer).unwrap().is_none(), by_hand);
            }
        }
        direct.set_nonblocking(true).unwrap();
        assert!(direct.accept().is_err());
        assert_eq!(proxy.join().unwrap(), 6);
    }
}
