//! A namespace for each node and client. The sandbox's own routes between them, and holds the store.

use std::{
    collections::BTreeMap,
    fmt::Write as _,
    io::Write,
    net::Ipv4Addr,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

/// The name of the router's own address.
pub const STORE: &str = "store";

/// Packets from the first to the second, or to one port of it if it is written as `name:port`.
pub type Path = (String, String);

/// What becomes of the packets on a path that is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Packets {
    Dropped,
    /// With a reset, as by a firewall.
    Refused,
}

pub struct Network {
    names: Vec<String>,
    /// With the number of faults that cut each.
    cuts: Mutex<BTreeMap<(Path, Packets), usize>>,
}

impl Network {
    /// Call it only inside the sandbox.
    pub fn build(hosts: &[String]) -> Result<Network> {
        let network = Network { names: [&[STORE.to_owned()], hosts].concat(), cuts: Mutex::default() };
        let router = network.address(STORE);
        let mut script = format!(
            "mkdir -p /run/netns; mount -t tmpfs netns /run/netns
             ip link set lo up; ip address add {router}/32 dev lo
             cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/arp_ignore >/dev/null\n"
        );
        for name in hosts {
            let address = network.address(name);
            writeln!(
                script,
                "ip netns add {name}; ip link add name to-{name} up type veth peer name eth0 netns {name}
                 ip route add {address}/32 dev to-{name} src {router}
                 printf '%s\\n' 'link set lo up' 'link set eth0 up' 'address add {address} peer {router} dev eth0' \
                   'route add default via {router}' | ip -n {name} -batch -"
            )?;
        }
        feed("sh", "-e", &script)?;
        Ok(network)
    }

    pub fn address(&self, name: &str) -> Ipv4Addr {
        let index = self.names.iter().position(|known| known == name).expect("every host has a namespace");
        Ipv4Addr::from_bits(Ipv4Addr::new(10, 88, 0, 1).to_bits() + index as u32)
    }

    pub fn prefix(name: &str) -> Vec<String> {
        vec!["nsenter".into(), format!("--net=/run/netns/{name}")]
    }

    /// Drops these packets silently, or takes back one call that did.
    pub fn set_cut(&self, paths: &[Path], cut: bool) -> Result<()> {
        self.set_barrier(paths, Packets::Dropped, cut)
    }

    pub fn set_barrier(&self, paths: &[Path], packets: Packets, cut: bool) -> Result<()> {
        let mut cuts = self.cuts.lock();
        for path in paths {
            let count = cuts.entry((path.clone(), packets)).or_default();
            *count = if cut { *count + 1 } else { *count - 1 };
        }
        cuts.retain(|_, count| *count > 0);
        let rule = |(from, to): &Path| {
            let (to, port) = to
                .split_once(':')
                .map_or((&**to, String::new()), |(to, port)| (to, format!("tcp dport {port}")));
            format!("ip saddr {} ip daddr {} {port}", self.address(from), self.address(to))
        };
        let rules = |packets, verdict| -> String {
            let paths = cuts.keys().filter(|(_, its)| *its == packets);
            paths.map(|(path, _)| format!("{} {verdict}\n", rule(path))).collect()
        };
        let drops = rules(Packets::Dropped, "drop");
        // The resets must get through a cut that goes both ways.
        let refusals = format!("tcp flags rst accept\n{}", rules(Packets::Refused, "reject with tcp reset"));
        let chain = |name, hook, rules| {
            format!("chain {name}-{hook} {{ type filter hook {hook} priority 0;\n{rules}}}\n")
        };
        let chains = [
            ["input", "postrouting"].map(|hook| chain("drops", hook, &drops)).concat(),
            ["input", "forward", "output"].map(|hook| chain("refusals", hook, &refusals)).concat(),
        ];
        feed("nft", "-f-", &format!("flush ruleset\ntable ip cuts {{\n{}}}\n", chains.concat()))
    }
}

fn feed(program: &str, argument: &str, script: &str) -> Result<()> {
    let mut command = Command::new(program);
    let mut child = command
        .arg(argument)
        .stdin(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run {program}"))?;
    child.stdin.take().expect("it is piped").write_all(script.as_bytes())?;
    ensure!(child.wait()?.success(), "{program} could not set up the network");
    Ok(())
}
