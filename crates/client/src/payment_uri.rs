//! Payment URIs, by which a merchant tells a wallet what to pay, in a link or a QR code.

use std::{fmt, str::FromStr};

use slotfin_crypto::check_account;
use slotfin_types::{AccountKey, Hash, Reference};

const SCHEME: &str = "slotfin";
const MAX_URI_BYTES: usize = 1_024;

/// `slotfin:ADDRESS?amount=1250&reference=HEX&chain_id=HEX`. Each parameter is optional.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentUri {
    /// The payee.
    pub recipient: AccountKey,
    /// The price. If it is absent, the payer chooses.
    pub amount: Option<u64>,
    /// The order's reference.
    pub reference: Option<Reference>,
    /// The only chain on which a wallet may pay.
    pub chain_id: Option<Hash>,
}

/// Why a text is no payment URI.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the payment URI is invalid: {0}")]
pub struct PaymentUriError(String);

fn parse_parameter<T: FromStr<Err: fmt::Display>>(
    field: &mut Option<T>,
    name: &str,
    text: &str,
) -> Result<(), String> {
    if !text.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return Err(format!("{name} is {text:?}, expected only digits and letters"));
    }
    let value = text.parse().map_err(|error| format!("{name} is {text:?}: {error}"))?;
    field.replace(value).map_or(Ok(()), |_| Err(format!("{name} is repeated")))
}

fn parse_uri(text: &str) -> Result<PaymentUri, String> {
    if text.len() > MAX_URI_BYTES {
        return Err(format!("it has {} bytes, expected at most {MAX_URI_BYTES}", text.len()));
    }
    // The alphanumeric mode of a QR code has only upper case.
    let text = text.trim().to_ascii_lowercase();
    let (location, query) = text.split_once('?').unwrap_or((&text, ""));
    // A recipient in hex has no checksum.
    let address = (location.strip_prefix(SCHEME).and_then(|rest| rest.strip_prefix(':')))
        .filter(|address| address.starts_with(SCHEME))
        .ok_or("expected \"slotfin:\" and an address (slotfin1...)")?;
    let recipient = address.parse::<AccountKey>().map_err(|error| error.to_string())?;
    check_account(&recipient).map_err(|error| error.to_string())?;
    let mut uri = PaymentUri { recipient, amount: None, reference: None, chain_id: None };
    for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
        let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
        match name {
            "amount" => parse_parameter(&mut uri.amount, name, value)?,
            "reference" => parse_parameter(&mut uri.reference, name, value)?,
            "chain_id" => parse_parameter(&mut uri.chain_id, name, value)?,
            _ => return Err(format!("{name:?} is not amount, reference or chain_id")),
        }
    }
    if uri.amount == Some(0) {
        return Err("amount is 0, expected at least 1".into());
    }
    Ok(uri)
}

impl FromStr for PaymentUri {
    type Err = PaymentUriError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_uri(text).map_err(PaymentUriError)
    }
}

impl fmt::Display for PaymentUri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}:{}", self.recipient.to_address())?;
        let parameters = [
            self.amount.map(|amount| format!("amount={amount}")),
            self.reference.map(|reference| format!("reference={reference}")),
            self.chain_id.map(|chain_id| format!("chain_id={chain_id}")),
        ];
        parameters.iter().flatten().enumerate().try_for_each(|(index, parameter)| {
            write!(formatter, "{}{parameter}", if index == 0 { '?' } else { '&' })
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn the_cases_of_both_clients_are_parsed_or_refused() {
        let cases = include_str!("../../../clients/payment-uri-cases.json");
        for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
            match case["uri"].as_str().unwrap().parse::<PaymentUri>() {
                Ok(uri) => assert_eq!(case["canonical"], uri.to_string(), "{case}"),
                Err(error) => {
                    let expected = case["error"].as_str();
                    assert!(expected.is_some_and(|text| error.0.contains(text)), "{case}: {error}");
                }
            }
        }
    }
}
