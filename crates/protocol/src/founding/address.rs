//! What may be signed as an address.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use rustls_pki_types::DnsName;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error(
        "expected HOST:PORT, such as relay.example.org:7400, 192.0.2.1:7400 or [2001:db8::1]:7400"
    )]
    Malformed,
    #[error("expected HOST:PORT, with a port from 1 to 65535")]
    BadPort,
    #[error("nobody can dial that address; give the one by which others reach the relay")]
    NotOneHost,
    #[error(
        "expected https://HOST[:PORT][/PATH]; browsers take plain http only from their own machine"
    )]
    NotWeb,
}

/// Checks an address, and returns the spelling that all its spellings share.
pub fn check(address: &str) -> Result<String, AddressError> {
    let (host, port) = address.rsplit_once(':').ok_or(AddressError::Malformed)?;
    let digits = port.bytes().all(|byte| byte.is_ascii_digit());
    let port = port.parse().ok().filter(|port| digits && *port != 0);
    let port: u16 = port.ok_or(AddressError::BadPort)?;
    let Ok(socket) = address.parse::<SocketAddr>() else {
        let name = DnsName::try_from(host).or(Err(AddressError::Malformed))?;
        let name = name.as_ref().trim_end_matches('.').to_ascii_lowercase();
        return Ok(format!("{name}:{port}"));
    };
    let ip = socket.ip().to_canonical();
    match ip.is_unspecified() || ip.is_multicast() || ip == IpAddr::V4(Ipv4Addr::BROADCAST) {
        true => Err(AddressError::NotOneHost),
        false => Ok(SocketAddr::new(ip, port).to_string()),
    }
}

/// The same for an address that browsers use. What is returned has no slash at its end.
pub fn check_web(address: &str) -> Result<String, AddressError> {
    let (scheme, rest) = address.split_once("://").ok_or(AddressError::NotWeb)?;
    let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    let usual_port = if scheme == "http" { ":80" } else { ":443" };
    let has_port = authority.contains(':') && !authority.ends_with(']');
    let socket = check(&[authority, if has_port { "" } else { usual_port }].concat());
    let socket = socket.map_err(|error| match error {
        AddressError::NotOneHost => error,
        _ => AddressError::NotWeb,
    })?;
    let is_local = socket.starts_with("localhost:")
        || socket
            .parse()
            .is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"/-._~".contains(&byte);
    if !(scheme == "https" || scheme == "http" && is_local) || !path.bytes().all(is_plain) {
        return Err(AddressError::NotWeb);
    }
    let host = socket.strip_suffix(usual_port).unwrap_or(&socket);
    Ok(format!("{scheme}://{host}{}", path.trim_end_matches('/')))
}

/// A link to the member's app. The code is in its fragment, which a browser sends to no server.
pub fn link(app: &str, code: &str) -> String {
    format!("{app}/#{code}")
}

/// The app's address in the first such link of `text`, which may be quoted or among other words.
pub fn app_of_link(text: &str) -> Option<String> {
    let lowercase = text.to_ascii_lowercase();
    let fragments = ["#lantern:", "#lantern%3a"].map(|it| lowercase.find(it));
    let before = &text[..fragments.into_iter().flatten().min()?];
    let word = before.rsplit(char::is_whitespace).next()?;
    // A messenger may have added a query.
    let start = ["https://", "http://"].map(|scheme| word.rfind(scheme));
    let address = word[start.into_iter().max()??..].split('?').next()?;
    check_web(address.strip_suffix("/index.html").unwrap_or(address)).ok()
}

#[cfg(test)]
mod tests {
    use super::AddressError::*;
    use super::*;

    #[test]
    fn only_what_others_can_dial_is_an_address() {
        for (address, error) in [
            ("0.0.0.0:7400", NotOneHost),
            ("[::]:7400", NotOneHost),
            ("[::ffff:0.0.0.0]:7400", NotOneHost),
            ("224.0.0.1:7400", NotOneHost),
            ("255.255.255.255:7400", NotOneHost),
            ("https://host:7400", Malformed),
            ("me@host:7400", Malformed),
            (" host:7400", Malformed),
            ("2001:db8::1:7400", Malformed),
            ("192.0.2.256:7400", Malformed),
            ("0:7400", Malformed),
            (":7400", Malformed),
            ("host", Malformed),
            ("host:7400/", BadPort),
            ("host:+7400", BadPort),
            ("host:0", BadPort),
            ("host:65536", BadPort),
        ] {
            assert_eq!(check(address), Err(error), "{address}");
        }
    }

    #[test]
    fn a_web_address_is_https_or_on_the_browsers_own_machine() {
        for (address, spelt) in [
            (
                "https://Relay.example.org:443/",
                "https://relay.example.org",
            ),
            (
                "https://example.org:8443/a/b/",
                "https://example.org:8443/a/b",
            ),
            ("https://[2001:DB8::1]", "https://[2001:db8::1]"),
            ("http://127.0.0.1:8080", "http://127.0.0.1:8080"),
            ("http://localhost", "http://localhost"),
        ] {
            assert_eq!(check_web(address).as_deref(), Ok(spelt));
        }
        for address in [
            "example.org",
            "http://example.org",
            "http://localhost.example.org",
            "wss://example.org",
            "https://me@example.org",
            "https://example.org/?a",
            "https://example.org#a",
            "https://example.org:0",
            "https://",
        ] {
            assert_eq!(check_web(address), Err(NotWeb), "{address}");
        }
    }

    #[test]
    fn a_link_among_other_words_gives_its_app() {
        let link = link("https://example.org/app", "lantern:invitation:AB");
        for passed_on in [link.replace('#', "?clid=Zx#"), link.replace("n:", "n%3A")] {
            assert_eq!(app_of_link(&passed_on).unwrap(), "https://example.org/app");
        }
        let mail = format!("See http://example.com/#top, and then <{link}>.");
        assert_eq!(app_of_link(&mail).unwrap(), "https://example.org/app");
        assert_eq!(
            app_of_link("https://example.org lantern:invitation:AB"),
            None
        );
    }

    #[test]
    fn spellings_of_one_address_agree() {
        for (one, other) in [
            ("Relay.Example.org.:07400", "relay.example.org:7400"),
            ("[::ffff:192.0.2.1]:1", "192.0.2.1:1"),
            ("[2001:DB8:0::1]:1", "[2001:db8::1]:1"),
        ] {
            assert_eq!(check(one).unwrap(), other);
        }
    }
}
