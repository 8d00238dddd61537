"""The one rule by which commands read a path: `crates/rankfs/src/commands/typed_path.rs`."""

import json
import os

from library.commands import names, shell
from library.rig import case


def mount_with(cluster, name, options):
    plain, cluster.adapt_mount = cluster.adapt_mount, lambda words: [*plain(words), "-o", options]
    path = cluster.mount(name)
    cluster.adapt_mount = plain
    return path


@case("A2361")
def a_relative_path_means_the_working_directory(cluster, a, _):
    shell(cluster, "mkdir -p results lab/results; touch results/final lab/results/junk", a)
    script = """rankfs fs rm -r results; rankfs fs mkdir -p new/deep ../other; rankfs fs touch ./new/f
        rankfs fs mv new/f ../other; rankfs fs ln -s ../other/f link; rankfs fs ln ../other/f new/; rankfs fs ls"""
    listed = shell(cluster, script, a / "lab").split()
    expected = "lab lab/link lab/new lab/new/deep lab/new/f other other/f results results/final"
    is_well = names(a) == expected.split() and listed == ["link", "new"] and os.readlink(a / "lab/link") == "../other/f"
    return is_well, f"it listed {listed}, and left {names(a)}"


@case("A2361")
def a_relative_path_outside_every_mount_is_refused_by_every_command(cluster, a, _):
    shell(cluster, "mkdir data; touch data/f", a)
    commands = """fs rm -r data; fs ls data; fs mkdir new; fs mv data /new; fs mv /data new; du data; pin data 1; spread data
        find data --user 0 --delete; seal data; seal --remove data; seal --name data; quota set data --files 9; quota show data
        import new --generate 1; credential issue kit --path data; mount --sealed data ."""
    lines = [f"refused {it}" for line in commands.splitlines() for it in line.split(";")]
    said = shell(cluster, "\n".join(lines))
    return said.count("in no mount of rankfs") == len(lines) and names(a) == ["data", "data/f"], said


@case("A2361")
def every_command_takes_a_path_in_a_mount_of_a_subdirectory(cluster, a, _):
    shell(cluster, "mkdir -p x lab/x/env source; touch x/outer lab/x/inner source/f", a)
    part = mount_with(cluster, "part", "root=/lab")
    script = f"""rankfs pin {part}/x 1; rankfs fs stat /lab/x | grep 'rank: *1' >&2; rankfs spread part/x
        rankfs quota set part/x --files 99 --json; rankfs find part/x/; rankfs du {part} --json
        rankfs import part/copy --tree a/source >&2; rankfs seal --credential client part/x/env
        mkdir env; rankfs mount --sealed part/x/env env; umount env
        rankfs credential issue kit --path part/x >&2; rankfs credential list --json | grep '"/lab/x"' >&2"""
    quotas, found, usage = shell(cluster, script).splitlines()
    seen = [json.loads(quotas)["quotas"][0]["path"], found, json.loads(usage)["path"], (a / "lab/copy/f").exists()]
    return seen == ["/lab/x", "part/x/inner", str(part), True], str(seen)


@case("A2361")
def links_binds_and_covered_mounts_count_as_for_any_program(cluster, a, b):
    shell(cluster, "mkdir -p one/d two/d; touch {.,one,two}/{linked,bound,covered,absolute} one/d/f", a)
    over = mount_with(cluster, "over", "root=/two")
    script = f"""ln -s {a}/one link; rankfs fs rm $PWD/link/linked
        mkdir bind; mount --bind a/one bind; rankfs fs rm bind/bound
        ln -s {over} a/to-two; refused fs rm a/to-two/absolute; chmod 755 a
        rankfs fs rm a/to-two/absolute; refused find a/to-two; refused fs rm -r a/to-two/
        rankfs fs rm a/to-two
        ln -s $PWD a/out; refused fs touch {a}/out/x; refused fs touch {over}/../x; refused fs rm -r over; rm a/out
        (cd a/one; refused fs rm -r .; refused fs rm -r d/..)
        ln -s /one/d a/local; refused fs rm a/local/f; rm a/local
        cd b; mount --bind {over} {b}; rankfs fs rm {b}/covered; rankfs fs rm ./bound; umount {b}"""
    shell(cluster, script)
    expected = "absolute covered linked one one/absolute one/covered one/d one/d/f two two/bound two/d two/linked"
    return names(a) == expected.split(), str(names(a))


@case("A2361")
def a_path_that_could_mean_two_places_is_refused(cluster, a, _):
    """The file system has a directory with the very path of the mount point."""
    shell(cluster, f"mkdir -p .{a}/same; touch here both .{a}/there .{a}/both .{a}/same/f", a)
    script = f"""for name in here there both; do refused fs rm -f {a}/$name; done; refused seal {a}/same
        rankfs fs rm :/here :{a}/there; (cd a; rankfs fs rm both)"""
    said = shell(cluster, script)
    left = [name for name in names(a) if (a / name).is_file()]
    return said.count("could mean two places") == 4 and left == [f"{a}/both"[1:], f"{a}/same/f"[1:]], f"{said}{left}"


@case("A2361")
def a_directory_that_is_mounted_at_its_own_path_has_one_meaning(cluster, a, _):
    shell(cluster, f"mkdir -p .{cluster.folder}/same; touch .{cluster.folder}/same/f", a)
    same = mount_with(cluster, "same", f"root={cluster.folder}/same")
    shell(cluster, f"rankfs fs mv {same}/f {same}/g")
    return names(same) == ["g"], str(names(same))


@case("A2361")
def a_path_is_refused_if_its_mount_shows_another_tree_or_cannot_say(cluster, a, b):
    shell(cluster, "mkdir lab; touch f lab/f; rankfs snapshot create old", a)
    mount_with(cluster, "past", "snapshot=old"), mount_with(cluster, "part", "root=/lab")
    cluster.mounts[b].kill(), cluster.mounts[b].wait()
    cluster.undo.append([cluster.binary, "--cluster", cluster.folder / "other", "down"])
    script = f"""refused fs rm past/f; refused fs rm a/.snap/old/f; refused fs rm {b}/f
        mv a/lab a/moved; mkdir a/lab; touch a/lab/f; refused fs rm part/f
        mkdir foreign; {cluster.binary} --cluster other up --standbys 0 --mount foreign >&2; touch foreign/f
        refused fs rm foreign/f; refused fs rm $PWD/foreign/f; rankfs backup foreign/backups >&2"""
    said = shell(cluster, script).splitlines()
    causes = ["in a snapshot", "in a snapshot", "cannot tell", "has been moved", "another cluster", "another cluster"]
    is_told = all(cause in line for cause, line in zip(causes, said, strict=True))
    return is_told and names(a) == ["f", "lab", "lab/f", "moved", "moved/f"], f"{said} {names(a)}"
