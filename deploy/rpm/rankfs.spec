# `scripts/package rpm` lays the files out in %%{tree}, and gives the version.
%global debug_package %{nil}
%global _build_id_links none
%global __os_install_post %{nil}

Name: rankfs
Version: %{rankfs_version}
Release: 1
Summary: Shared file system that survives the death of a metadata server
License: MIT
Requires: fuse3, librados2
Requires(pre): shadow-utils

%description
A POSIX file system on Ceph's object store. Ranks own subtrees and journal
their changes, and a standby takes over a rank whose server dies.

This package has the monitor, the server, the mount and the C library.

%install
cp -a "%{tree}/." %{buildroot}

%pre
getent passwd rankfs >/dev/null || useradd --system --user-group --home-dir /nonexistent --shell /sbin/nologin rankfs

# An upgrade restarts nothing: the administrator does that, one daemon at a time.
%post
[ ! -d /run/systemd/system ] || systemctl daemon-reload

%triggerin -- plocate, mlocate
/usr/share/rankfs/spare-from-updatedb

%preun
[ "$1" != 0 ] || [ ! -d /run/systemd/system ] || systemctl stop 'rankfs-server@*' 'rankfs-mon@*'

%postun
[ "$1" != 0 ] || rm -f /etc/systemd/system/*.wants/rankfs-mon@*.service /etc/systemd/system/*.wants/rankfs-server@*.service
[ ! -d /run/systemd/system ] || systemctl daemon-reload

%files
%dir /etc/rankfs
/usr/bin/rankfs
/usr/sbin/mount.rankfs
/usr/include/rankfs.h
/usr/lib64/librankfs.so
/usr/lib/systemd/system/*
/usr/lib/sysctl.d/*
/usr/lib/modules-load.d/*
/usr/share/rankfs
/usr/share/*/*/*rankfs*
%doc /usr/share/doc/rankfs
