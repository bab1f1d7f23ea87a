//! Extractors for path segments and query parameters, whose errors name the field and the value.

use std::{fmt::Display, str::FromStr};

use axum::{
    extract::{FromRequestParts, Query, RawPathParams},
    http::{Uri, request::Parts},
};
use slotfin_types::api::ErrorCode;

use crate::{ApiError, ApiResult};

/// Parses the value `text` of the parameter `name`.
pub(crate) fn parse_parameter<T: FromStr<Err: Display>>(name: &str, text: &str) -> ApiResult<T> {
    text.trim().parse().map_err(|cause| {
        let quoted = format!("{text:.140}");
        ApiError::new(ErrorCode::Malformed, format!("{name} {quoted:?} is invalid: {cause}"))
    })
}

/// The variable segment at `INDEX` of a route's path.
pub(crate) struct PathSegment<T, const INDEX: usize = 0>(pub(crate) T);

impl<S: Send + Sync, T: FromStr<Err: Display>, const INDEX: usize> FromRequestParts<S>
    for PathSegment<T, INDEX>
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let segments = RawPathParams::from_request_parts(parts, state).await.map_err(|cause| {
            let message = format!("path {:?} is invalid: {}", parts.uri.path(), cause.body_text());
            ApiError::new(ErrorCode::Malformed, message)
        })?;
        let (name, text) = segments.iter().nth(INDEX).unwrap_or_default();
        parse_parameter(name, text).map(Self)
    }
}

/// The decoded query of a request.
pub(crate) struct QueryParameters(Vec<(String, String)>);

impl<S: Send + Sync> FromRequestParts<S> for QueryParameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Self::from_uri(&parts.uri)
    }
}

impl QueryParameters {
    pub(crate) fn from_uri(uri: &Uri) -> ApiResult<Self> {
        Query::try_from_uri(uri).map(|Query(pairs)| Self(pairs)).map_err(|cause| {
            ApiError::new(ErrorCode::Malformed, format!("the query of {uri} is invalid: {cause}"))
        })
    }

    /// Refuses unknown and repeated names. An ignored parameter answers another question: with a
    /// misspelled `recipient`, a merchant would see the payments to all recipients.
    pub(crate) fn check_names(&self, known_names: &[&str]) -> ApiResult<()> {
        let refuse = |message| Err(ApiError::new(ErrorCode::Malformed, message));
        for (index, (name, value)) in self.0.iter().enumerate() {
            if !known_names.contains(&name.as_str()) {
                let expected =
                    if known_names.is_empty() { "none".into() } else { known_names.join(" or ") };
                return refuse(format!("query parameter {name:?} is unknown, expected {expected}"));
            }
            if self.0[..index].iter().any(|(earlier_name, _)| earlier_name == name) {
                return refuse(format!("{name} is repeated, with value {value:?}"));
            }
        }
        Ok(())
    }

    /// The value of a parameter that the description gives the format `int32` and the minimum 0.
    pub(crate) fn parse_int32(&self, name: &str) -> ApiResult<Option<u32>> {
        let to_unsigned = |value: i32| {
            value.try_into().map_err(|_| {
                ApiError::new(
                    ErrorCode::Malformed,
                    format!("{name} is {value}, expected at least 0"),
                )
            })
        };
        self.parse_value(name)?.map(to_unsigned).transpose()
    }

    /// The value of `name`, if present. Letter case is ignored.
    pub(crate) fn parse_value<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<Option<T>> {
        let Some((_, value)) = self.0.iter().find(|(candidate, _)| candidate == name) else {
            return Ok(None);
        };
        // The second attempt makes the error quote the value as it was sent.
        value.to_ascii_lowercase().parse().or_else(|_| parse_parameter(name, value)).map(Some)
    }
}
