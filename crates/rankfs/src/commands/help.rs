//! The list of commands in `rankfs --help`, by who uses them. clap can give headings only to options.

use std::fmt::Write;

use clap::Command;

const GROUPS: &[(&str, &[&str])] = &[
    ("Trying it on one machine", &["up", "down"]),
    ("Using files", &["mount", "fs", "du", "find", "seal"]),
    ("Watching the cluster", &["status", "top", "blocked", "client"]),
    ("Sharing it among projects", &["quota", "limit", "credential"]),
    ("Keeping data", &["import", "snapshot", "backup", "restore", "check", "repair", "journal"]),
    ("Spreading the load", &["rank", "pin", "spread", "balancer"]),
    ("Deploying", &["init", "prepare-ceph", "mon", "server", "upgrade"]),
    ("Testing", &["bench", "chaos"]),
];

pub fn with_groups(command: Command) -> Command {
    let (heading, literal) = (*command.get_styles().get_header(), *command.get_styles().get_literal());
    let mut list = String::new();
    for (group, names) in GROUPS {
        _ = writeln!(list, "\n{heading}{group}:{heading:#}");
        for it in names.iter().filter_map(|name| command.find_subcommand(name)) {
            let about = it.get_about().unwrap_or_default();
            _ = writeln!(list, "  {literal}{:<12}{literal:#}  {about}", it.get_name());
        }
    }
    command.help_template(format!(
        "{{about}}\n\n{{usage-heading}} {{usage}}\n{list}\n{heading}Options:{heading:#}\n{{options}}\n\n\
         `rankfs help COMMAND` explains one command."
    ))
}

#[test]
fn every_command_is_in_one_group() {
    use clap::CommandFactory;
    let command = super::Cli::command();
    let mut shown: Vec<_> =
        command.get_subcommands().filter(|it| !it.is_hide_set()).map(Command::get_name).collect();
    let mut grouped: Vec<_> = GROUPS.iter().flat_map(|(_, names)| names.iter().copied()).collect();
    shown.sort_unstable();
    grouped.sort_unstable();
    assert_eq!(grouped, shown);
}
