//! Users, sizes, ages and paths, as commands read and show them.

use std::{borrow::Cow, fmt::Write, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::SpanRelativeTo;
use nix::unistd::{Group, User};

/// A number, or a name that this machine knows.
pub fn user(text: &str) -> Result<u32> {
    id_of(text, "user", |name| Ok(User::from_name(name)?.map(|it| it.uid.as_raw())))
}

pub fn group(text: &str) -> Result<u32> {
    id_of(text, "group", |name| Ok(Group::from_name(name)?.map(|it| it.gid.as_raw())))
}

/// A name may be a number, such as a student's. Scripts pass ids and people type names, so neither reading is safe then.
fn id_of(text: &str, kind: &str, look_up: impl Fn(&str) -> Result<Option<u32>>) -> Result<u32> {
    // As for chown(1), a plus sign makes it a number.
    match (if text.starts_with('+') { None } else { look_up(text)? }, text.parse().ok()) {
        (Some(named), Some(number)) if named != number => bail!(
            "it could mean the {kind} of that name or of that id: write +{named} for the first, or +{number} for the second"
        ),
        (named, number) => named.or(number).with_context(|| format!("this machine has no such {kind}")),
    }
}

/// Refuses what means different numbers in different countries. A wrong guess could make a purge's age a thousand times too short.
fn unambiguous(text: &str) -> Result<&str> {
    let text = text.trim();
    ensure!(!text.contains(','), "write it without a comma, which could mean thousands or a fraction");
    for (at, mark) in text.match_indices(['.', ' ']) {
        let before = text[..at].rsplit(|letter: char| !letter.is_ascii_digit()).next().unwrap_or_default();
        let digits_after = text[at + 1..].bytes().take_while(u8::is_ascii_digit).count();
        if mark == " " {
            ensure!(before.is_empty() || digits_after == 0, "write the number without spaces");
        } else {
            let may_be_thousands = (1..=3).contains(&before.len()) && before != "0" && digits_after == 3;
            ensure!(
                !may_be_thousands,
                "its point could mean thousands or a fraction: leave it out, or add a 0"
            );
        }
    }
    Ok(text)
}

/// As for `du`, 1K is 1,024.
pub fn size(size: &str) -> Result<u64> {
    let size = whole_unless_scaled(size)?;
    let unit = size.trim_start_matches(|it: char| !it.is_alphabetic()).to_ascii_uppercase();
    if let [scale @ (b'K' | b'M' | b'G' | b'T' | b'P' | b'E'), b'B'] = unit.as_bytes() {
        let scale = char::from(*scale);
        bail!(
            "{unit} could mean powers of 1,000 or of 1,024: write {scale} or {scale}iB for the latter, or a number of bytes"
        );
    }
    let parsed = parse_size::Config::new().with_binary().parse_size(size);
    parsed.map_err(|_| anyhow!("give a number of bytes below 16E, such as 4096, 500M or 1.5T"))
}

/// 1k is 1,000.
pub fn count(number: &str) -> Result<u64> {
    let config = parse_size::Config::new().with_byte_suffix(parse_size::ByteSuffix::Deny);
    config
        .parse_size(whole_unless_scaled(number)?)
        .map_err(|_| anyhow!("give a number, such as 5000, 200k or 1.5M"))
}

/// A [`count`] of things in a second.
pub fn rate(number: &str) -> Result<u32> {
    count(number)?.try_into().ok().filter(|&rate| rate > 0).context("give a number from 1 to 4G")
}

/// Whoever gives 1.5 has forgotten the unit, and does not mean 2.
fn whole_unless_scaled(text: &str) -> Result<String> {
    let text = unambiguous(text)?;
    ensure!(!text.contains('.') || text.contains(char::is_alphabetic), "a fraction needs a unit, as in 1.5G");
    Ok(if text.starts_with('.') { format!("0{text}") } else { text.to_owned() })
}

/// The usual words for no limit.
pub fn is_none(text: &str) -> bool {
    ["none", "off", "unlimited"].iter().any(|word| text.trim().eq_ignore_ascii_case(word))
}

/// The number, if this machine has no name for it.
pub fn user_name(uid: u32) -> String {
    User::from_uid(uid.into()).ok().flatten().map_or(uid.to_string(), |user| user.name)
}

pub fn group_name(gid: u32) -> String {
    Group::from_gid(gid.into()).ok().flatten().map_or(gid.to_string(), |group| group.name)
}

pub fn duration(text: &str) -> Result<Duration> {
    let text = unambiguous(text)?;
    // It would take `6M` for minutes, which somebody who means months must not be left to find out.
    let may_be_months = text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M");
    let text = text.to_ascii_lowercase();
    let parsed = span(&text).or_else(|| scaled_span(&text)).or_else(|| slurms_span(&text));
    parsed
        .filter(|_| !may_be_months)
        .context("give a length of time such as 15min, 6h, 30d or 8w; there are no months or years")
}

/// For what a purge goes by, where months are likelier than minutes, and the mistake costs every file.
pub fn age(text: &str) -> Result<Duration> {
    let units = text.split(|it: char| !it.is_alphabetic()).filter(|unit| !unit.is_empty());
    ensure!(
        !units.clone().eq(["m"]),
        "m could mean minutes or months: write min, or a number of days such as 180d"
    );
    ensure!(!units.eq(["ms"]), "ms means milliseconds, and not months: write a number of days such as 180d");
    duration(text)
}

fn span(text: &str) -> Option<Duration> {
    text.parse::<jiff::Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?.try_into().ok()
}

/// Such as `1.5d`.
fn scaled_span(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit() && it != '.')?);
    let unit = span(&format!("1{unit}")).filter(|_| unit.trim().chars().all(char::is_alphabetic))?;
    Duration::try_from_secs_f64(number.parse::<f64>().ok()? * unit.as_secs_f64()).ok()
}

/// `DAYS-HOURS:MINUTES:SECONDS`. The shorter forms could be dates or ranges.
fn slurms_span(text: &str) -> Option<Duration> {
    let (days, time) =
        text.split_once('-').filter(|(_, time)| time.starts_with(|it: char| it.is_ascii_digit()))?;
    span(&format!("{}d {time}", days.parse::<u32>().ok()?)).filter(|_| time.contains(':'))
}

/// One line, with nothing that a terminal would obey. A backslash is doubled, and each byte of a control character or
/// of invalid UTF-8 becomes `\xNN`, so `printf %b` gives the path back.
pub fn printable(path: &[u8]) -> Cow<'_, str> {
    let is_odd = |letter: char| {
        letter.is_control() || matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if let Some(plain) = str::from_utf8(path).ok().filter(|it| !it.contains(|it| is_odd(it) || it == '\\')) {
        return plain.into();
    }
    let escape =
        |text: &mut String, bytes: &[u8]| bytes.iter().for_each(|byte| _ = write!(text, "\\x{byte:02x}"));
    let mut text = String::new();
    for chunk in path.utf8_chunks() {
        for letter in chunk.valid().chars() {
            match letter {
                '\\' => text.push_str("\\\\"),
                _ if is_odd(letter) => escape(&mut text, letter.encode_utf8(&mut [0; 4]).as_bytes()),
                _ => text.push(letter),
            }
        }
        escape(&mut text, chunk.invalid());
    }
    text.into()
}

#[test]
fn an_odd_path_is_one_line_that_no_other_path_shares() {
    assert_eq!(printable("/a b/é".as_bytes()), "/a b/é");
    assert_eq!(printable(b"/a\n/etc\x1b[2J\xff"), r"/a\x0a/etc\x1b[2J\xff");
    assert_eq!(printable(br"/a\x0a"), r"/a\\x0a");
}

#[test]
fn an_age_that_could_be_misread_is_refused() {
    assert_eq!(duration("2w").unwrap(), Duration::from_secs(14 * 86_400));
    assert!(["30", "-30d", "30d ago", "6M", "6mo", "1y", ""].iter().all(|text| duration(text).is_err()));
    assert!(
        ["6m", "6ms", "6 m", "1.5m", "6M", "6 Months", "1.5y", "2027-01-09", "3-5"]
            .iter()
            .all(|text| age(text).is_err())
    );
    assert_eq!(["6min", "6 MINUTES", "0h 6m"].map(|text| age(text).unwrap().as_secs()), [360; 3]);
}

#[test]
fn a_form_with_one_meaning_is_read() {
    let forms = ["36H", "1.5d", "1.5 Days", "1D 12h", "1-12:00:00"];
    assert_eq!(forms.map(|text| age(text).unwrap().as_secs()), [36 * 3600; 5]);
    assert_eq!([".5G", "512m", "512 MiB"].map(|text| size(text).unwrap()), [1 << 29; 3]);
    assert!(["50TB", "50 tb", "1kB"].iter().all(|text| size(text).is_err()));
}

#[test]
fn a_number_that_countries_read_differently_is_refused() {
    for number in ["1,000", "1,5", "1.000", "12.500", "1 000", "1'000", "1\u{a0}000", "1.000.000"] {
        assert!(duration(&format!("{number}h")).is_err(), "{number}");
        assert!(size(&format!("{number}G")).is_err() && count(number).is_err(), "{number}");
    }
    assert!(size("1.5").is_err());
    assert_eq!([" 1.5h\r", "1h 30m", "90 minutes"].map(|text| duration(text).unwrap().as_secs()), [5400; 3]);
    assert_eq!(["0.125K", "128 ", "0.125 KiB"].map(|text| size(text).unwrap()), [128; 3]);
}
