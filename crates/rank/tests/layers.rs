//! The rank and the namespace each list their modules in a table in `lib.rs`. A module may use only those above it.

use std::{fs, path::Path};

fn source_of(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(files) => files.map(|file| source_of(&file.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path.with_extension("rs")).unwrap(),
    }
}

/// The first word of each path that starts at the crate's root, outside comments.
fn used_by(source: &str) -> Vec<String> {
    let code: String = source.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
    let mut used = Vec::new();
    for path in code.split("crate::").skip(1) {
        let (mut depth, mut starts) = (0, vec![0]);
        for (at, letter) in path.char_indices().take_while(|_| path.starts_with('{')) {
            depth += i32::from(letter == '{') - i32::from(letter == '}');
            match (letter, depth) {
                (_, 0) => break,
                ('{' | ',', 1) => starts.push(at + 1),
                _ => {}
            }
        }
        let word =
            |at: usize| path[at..].trim_start().split(|it: char| !it.is_alphanumeric() && it != '_').next();
        used.extend(starts.into_iter().filter_map(word).map(str::to_owned));
    }
    used
}

#[test]
fn imports_run_one_way() {
    for name in ["namespace", "rank"] {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src");
        let lib = source_of(&root.join("lib"));
        let cells = lib.lines().filter_map(|line| line.strip_prefix("//! |")?.split('|').next());
        let order: Vec<_> = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();
        for module in lib.lines().filter_map(|line| line.trim_start_matches("pub ").strip_prefix("mod ")) {
            let module = module.trim_end_matches(';');
            let place = order.iter().position(|it| *it == module).expect("every module is in the table");
            for used in used_by(&source_of(&root.join(module))) {
                // What the root exports may come from anywhere, so only the last module may use that.
                let is_above =
                    order[..=place].contains(&&*used) || used.is_empty() || place == order.len() - 1;
                assert!(is_above, "in {name}, {module} uses {used}, which is not above it");
            }
        }
    }
}
