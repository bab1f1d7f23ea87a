//! Finds the rows whose amount depends on whether an unquoted comma is a delimiter. A row that omits
//! its last columns can have such a comma and still as many fields as the header.

use csv::StringRecord;

use crate::table::Header;

/// A second reading of a row's amount, with the message that describes it.
pub(crate) enum Ambiguity {
    /// The row itself suggests the second reading.
    Always(String),
    /// The first reading holds if all rows, and at least two, have the same form.
    UnlessUniform(String),
}

/// `line` is the text of `record`, with its quotation marks.
pub(crate) fn find_ambiguity(
    header: &Header,
    record: &StringRecord,
    line: &str,
) -> Option<Ambiguity> {
    let (amount_index, name) = (header.amount_index, header.amount_name);
    // A comma before the account's column would make the account invalid.
    if header.delimiter != b',' || !(header.account_index..record.len() - 1).contains(&amount_index)
    {
        return None;
    }
    let fields = Vec::from_iter(record);
    let (amount, later_fields) = (fields[amount_index].trim(), &fields[amount_index + 1..]);
    let describe_reading = |other: &str, remedy: &str| {
        format!(
            "{name} is ambiguous: {amount} or {other}; {remedy}, or write \"{amount}\" in \
             quotation marks directly after its comma"
        )
    };
    if let Some(number) = join_digit_groups(&fields[amount_index..])
        && line.contains(&number)
    {
        return Some(Ambiguity::Always(describe_reading(
            &number,
            "remove the thousands separator",
        )));
    }

    let has_spaced_delimiters = header.names[amount_index].starts_with(' ');
    let has_letter = |field: &str| field.contains(char::is_alphabetic);
    let is_prose = |pair: &[&str]| {
        pair[1].starts_with(' ') && (!has_spaced_delimiters || pair.iter().copied().all(has_letter))
    };
    let split_texts: Vec<_> = (fields[header.account_index + 1..=amount_index].windows(2))
        .filter(|pair| is_prose(pair) || has_letter(pair[1]))
        .filter(|pair| line.contains(&pair.join(",")))
        .collect();
    let mut shifted_amounts = later_fields.iter().take(split_texts.len());
    if let Some(other) = shifted_amounts.find_map(|field| field.trim().parse::<u64>().ok())
        && !line.contains(&format!("\"{amount}\""))
    {
        let remedy = format!("quote {:?} if it is one field", split_texts[0].join(",").trim());
        let message = describe_reading(&other.to_string(), &remedy);
        let is_evident = split_texts.into_iter().any(is_prose);
        return Some(if is_evident { Ambiguity::Always } else { Ambiguity::UnlessUniform }(
            message,
        ));
    }

    let (cents, decimal) = (later_fields[0], format!("{amount},{}", later_fields[0]));
    (cents.len() == 2 && count_leading_digits(cents) == 2 && line.contains(&decimal))
        .then(|| Ambiguity::UnlessUniform(describe_reading(&decimal, "remove the decimal comma")))
}

fn count_leading_digits(field: &str) -> usize {
    field.bytes().take_while(u8::is_ascii_digit).count()
}

/// The number with thousands separators as which the first of `fields` can be read: `1,500`,
/// `1, 500`, `1,500.00`, `1,500 EUR` or, with Indian grouping, `1,50,000`.
fn join_digit_groups(fields: &[&str]) -> Option<String> {
    let first_group = fields[0].trim();
    if !(1..=3).contains(&first_group.trim_start_matches('+').len()) || first_group.starts_with('0')
    {
        return None;
    }
    let mut number = fields[0].trim_start().to_owned();
    for field in &fields[1..] {
        let digit_count = count_leading_digits(field.trim_start());
        let suffix = &field.trim_start()[digit_count..];
        number.extend([",", &field[..field.len() - suffix.len()]]);
        match digit_count {
            3 if suffix.starts_with('.') || suffix.trim().chars().count() <= 3 => {
                return Some(number);
            }
            2 if suffix.is_empty() => {}
            _ => break,
        }
    }
    None
}
