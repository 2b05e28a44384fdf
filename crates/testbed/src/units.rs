//! Quantities with units, as written in flags and configuration files.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;

const BIT_RATE_UNITS: [(&str, f64); 4] = [("bit", 1.0), ("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)];
const BYTE_UNITS: [(&str, f64); 9] = [
    ("B", 1.0),
    ("kB", 1e3),
    ("MB", 1e6),
    ("GB", 1e9),
    ("TB", 1e12),
    ("KiB", (1_u64 << 10) as f64),
    ("MiB", (1_u64 << 20) as f64),
    ("GiB", (1_u64 << 30) as f64),
    ("TiB", (1_u64 << 40) as f64),
];

/// A rate in bits per second, written like `100mbit`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct BitRate(pub u64);

/// A size in bytes, written like `4GB` or `512MiB`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct ByteCount(pub u64);

fn parse_quantity(text: &str, units: &[(&str, f64)]) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(|character: char| character.is_alphabetic()).unwrap_or(text.len()));
    let scale = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit)).map(|(_, scale)| scale);
    match (number.trim().parse::<f64>(), scale) {
        (Ok(number), Some(scale)) if (1.0..1e18).contains(&(number * scale)) => Ok((number * scale) as u64),
        _ => {
            let names: Vec<_> = units.iter().map(|(name, _)| *name).collect();
            Err(format!("`{text}` is not a positive number followed by one of the units {}", names.join(", ")))
        }
    }
}

impl FromStr for BitRate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_quantity(text, &BIT_RATE_UNITS).map(Self)
    }
}

impl TryFrom<String> for BitRate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl FromStr for ByteCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_quantity(text, &BYTE_UNITS).map(Self)
    }
}

impl TryFrom<String> for ByteCount {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for ByteCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let byte_count = self.0 as f64;
        match BYTE_UNITS[1..5].iter().rfind(|(_, scale)| byte_count >= *scale) {
            Some((unit, scale)) => write!(formatter, "{:.1} {unit}", byte_count / scale),
            None => write!(formatter, "{} B", self.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_quantities() {
        assert_eq!("100mbit".parse(), Ok(BitRate(100_000_000)));
        assert_eq!("1.5 Gbit".parse(), Ok(BitRate(1_500_000_000)));
        assert_eq!("2MiB".parse(), Ok(ByteCount(2 << 20)));
        assert_eq!(ByteCount(2_500_000_000).to_string(), "2.5 GB");
        assert_eq!(ByteCount(12).to_string(), "12 B");
    }

    #[test]
    fn errors_name_the_value() {
        for text in ["100", "0mbit", "-1mbit", "mbit", "100MB", "nanmbit", "", "1é"] {
            assert!(text.parse::<BitRate>().unwrap_err().contains(&format!("`{text}`")));
        }
    }
}
