//! QR codes for printed invitations.

use axum::Json;
use axum::http::StatusCode;
use lantern_agent::http::{Problem, aside, pace};
use qrcode::QrCode;
use qrcode::render::svg;

const MAX_CODES: usize = 200;

/// An SVG picture for each text.
pub async fn draw(Json(texts): Json<Vec<String>>) -> Result<Json<Vec<String>>, Problem> {
    let invalid = |error| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error);
    if texts.len() > MAX_CODES {
        return Err(invalid(format!("ask for at most {MAX_CODES} codes")));
    }
    let picture = |text| {
        pace();
        QrCode::new(text).map(|code| code.render::<svg::Color>().build())
    };
    let pictures: Result<_, _> = aside(move || texts.into_iter().map(picture).collect()).await?;
    pictures
        .map(Json)
        .map_err(|error| invalid(error.to_string()))
}
