//! Failures, by the names under which the app has words for them.

use lantern_notification::Error as CodeError;
use lantern_phone::Error;
use wasm_bindgen::JsError;

pub fn fault(error: Error) -> JsError {
    JsError::new(match error {
        Error::Invitation(CodeError::UnknownVersion(_)) => "newerCode",
        Error::Invitation(_) => "badCode",
        Error::OtherFederation => "otherFederation",
        Error::UnknownOrganizer(_) => "unknownOrganizer",
        Error::WhoIsIt => "whoIsIt",
        Error::SpentInvitation => "spentInvitation",
        Error::TermsChanged => "termsChanged",
        Error::NoDirectory => "noDirectory",
        Error::BadQuietHours => "badQuietHours",
        Error::Damaged => "storeDamaged",
        Error::UnknownFormat(_) => "storeNewer",
        other => return other.into(),
    })
}
