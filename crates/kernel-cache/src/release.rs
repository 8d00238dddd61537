//! Which Linux this is, for behaviour that cannot be tried beforehand.

pub fn is_at_least(version: [u32; 2]) -> bool {
    has_reached(&rustix::system::uname().release().to_string_lossy(), version)
}

fn has_reached(release: &str, version: [u32; 2]) -> bool {
    let numbers = release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok());
    numbers.take(2).ge(version)
}

#[test]
fn releases_are_compared_by_number() {
    let releases = ["6.1.0-18-amd64", "6.9", "", "6.18-rc1", "7.3.0"];
    assert_eq!(releases.map(|it| has_reached(it, [6, 18])), [false, false, false, true, true]);
}
