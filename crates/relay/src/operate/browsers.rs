//! Whether browsers can use the certificate that the relay shows them. A status is public, so it names no file.

use lantern_link::WebCertificate;
use x509_parser::parse_x509_certificate;

const UNREAD: &str = "cannot use the files of `--web-certificate` and `--web-key`; see that they match, \
    and that the relay's user may read them";
const NONE: &str = "browsers cannot connect, since there is no certificate for them";
const EXPIRED: &str = "browsers cannot connect, since their certificate has expired; renew it";

pub(super) fn problems(web: &WebCertificate, now_ms: u64) -> impl Iterator<Item = String> {
    let (shown, is_unread) = web.review();
    let has_expired = |der: &[u8]| {
        parse_x509_certificate(der)
            .is_ok_and(|(_, it)| it.validity().not_after.timestamp() < (now_ms / 1000) as i64)
    };
    let refused = shown.map_or(Some(NONE), |it| has_expired(&it).then_some(EXPIRED));
    (refused.into_iter().chain(is_unread.then_some(UNREAD))).map(Into::into)
}
