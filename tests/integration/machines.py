"""Debian machines for tests of the package: each has its own network, processes, /etc, /usr and
/var, so nothing changes on the real one. `ssh` and `systemctl` are substitutes."""

import os
import subprocess
from pathlib import Path

from lab import PROGRAM_DIRECTORY, REPOSITORY_DIRECTORY, CommandError

# The arguments are a name, the directory of all machines, and the package's postinst.
BOOT_SCRIPT = """
set -e
hostname "$1"
mount -t tmpfs -o mode=755 tmpfs /run
mkdir -p "$2"/root/{etc,var}
for name in etc usr var; do
  mkdir -p /run/layers/$name/{upper,work} && cd /run/layers/$name
  mount -t overlay overlay /$name -o lowerdir="$2/root/$name:/$name,upperdir=upper,workdir=work"
done
for name in etcd postgresql walwitness; do
  mkdir -p "$2/$1/$name" /var/lib/$name && mount --bind "$2/$1/$name" /var/lib/$name
done
mount -t tmpfs tmpfs /dev/shm
sh "$3" configure
rm -rf /etc/postgresql/*
install -d -o etcd /var/lib/etcd
install -d -o walwitness /var/lib/walwitness
install -d -o postgres /var/lib/postgresql /run/postgresql
ip link set lo up
echo ready
read -r _
"""

SYSTEMCTL_SCRIPT = """#!/bin/bash
unit=${!#}
if [[ $1 == enable ]]; then
  [[ $unit == *.path ]] || unit+=.service
  links=/etc/systemd/system/multi-user.target.wants
  mkdir -p $links && ln -sf "/usr/lib/systemd/system/${unit/@*./@.}" "$links/$unit"
fi
if [[ $1 == reload* && -e /run/$unit.pid ]] && kill -HUP "$(<"/run/$unit.pid")"; then exit; fi
if [[ $1 =~ ^(stop|restart)$ && -e /run/$unit.pid ]]; then
  pid=$(<"/run/$unit.pid")
  rm "/run/$unit.pid"
  kill "$pid"
  while [[ -e /proc/$pid/exe ]]; do sleep 0.05; done
fi
[[ $1 == *restart ]] || exit 0
if [[ $unit =~ @(.*)[.]path ]]; then
  cluster=${BASH_REMATCH[1]}
  while sleep 0.1; do
    [[ -e /run/postgresql/$cluster.start ]] || continue
    pg_ctlcluster "$cluster" start
    rm "/run/postgresql/$cluster.start"
  done </dev/null >>"/run/$unit.log" 2>&1 &
  echo $! >"/run/$unit.pid"
  exit
fi
text=$(cat {/usr,}/lib/systemd/system/"${unit/@*/@}".service \
  /etc/systemd/system/"$unit".service.d/* 2>/dev/null | sed "s/%i/${unit#*@}/; s/%p/$unit/")
get_values() { sed -n "s/^$1=-\\?//p" <<<"$text"; }
user=$(get_values User | head -n 1)
for name in $(get_values RuntimeDirectory); do install -d -o "$user" "/run/$name"; done
cd /
setsid setpriv --reuid="$user" --regid="$user" --init-groups env -i PATH="$PATH" \
  $(get_values Environment) $(cat /dev/null $(get_values EnvironmentFile) | grep '^[A-Z]') \
  sh -c "exec $(get_values ExecStart | head -n 1)" </dev/null >>"/run/$unit.log" 2>&1 &
echo $! >"/run/$unit.pid"
"""


def can_create_machines():
    command = "mount -t tmpfs tmpfs /run && cd /run && mkdir u w && ip link add type veth && "
    command += "mount -t overlay overlay /etc -o lowerdir=/etc,upperdir=u,workdir=w"
    arguments = ["unshare", "--net", "--mount", "--pid", "--fork", "sh", "-c", command]
    return subprocess.run(arguments, capture_output=True).returncode == 0


class Machines:
    """The machine `admin` runs no server, and reaches the others through `ssh`."""

    def __init__(self, directory):
        self.directory = directory
        self.processes = {}
        self.pids = {}

    def start_machines(self, names):
        install = ["cmake", "--install", PROGRAM_DIRECTORY.parent, "--prefix", "/usr", "--strip"]
        environment = os.environ | {"DESTDIR": str(self.directory / "root")}
        for flags in ([], ["--component", "postgres_module"]):
            subprocess.run(install + flags, env=environment, check=True, stdout=subprocess.DEVNULL)
        addresses = {name: f"192.0.2.{index}" for index, name in enumerate(("admin", *names), 1)}
        hosts = "127.0.0.1 localhost\n" + "".join(f"{ip} {key}\n" for key, ip in addresses.items())
        for name, address in addresses.items():
            self.boot_machine(name)
            self.write_file(name, "/etc/hosts", hosts)
            self.write_file(name, "/usr/local/bin/systemctl", SYSTEMCTL_SCRIPT)
            link = f"ip link add {name} up master eth0 type veth peer eth0 netns {self.pids[name]}"
            self.run_script("admin", "ip link add eth0 type bridge" if name == "admin" else link)
            self.run_script(name, f"ip address add {address}/24 dev eth0; ip link set eth0 up")
        cases = " ".join(f"{name}) pid={self.pids[name]};;" for name in names)
        ssh_script = f'#!/bin/sh\ncase $3 in {cases} esac\nshift 3\n'
        ssh_script += 'exec env -i PATH="$PATH" nsenter --all --target "$pid" sh -c "$*"\n'
        self.write_file("admin", "/usr/local/bin/ssh", ssh_script)

    def boot_machine(self, name):
        arguments = ["unshare", "--net", "--mount", "--uts", "--ipc", "--kill-child"]
        arguments += [] if name == "admin" else ["--pid", "--mount-proc"]
        arguments += ["bash", "-c", BOOT_SCRIPT, "init", name, self.directory]
        arguments.append(REPOSITORY_DIRECTORY / "packaging/debian/postinst")
        process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.processes[name] = process
        assert process.stdout.readline() == b"ready\n"
        self.pids[name] = int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text())

    def run_script(self, name, script, input_text=""):
        arguments = ["nsenter", "--all", f"--target={self.pids[name]}", "bash", "-ec", script]
        environment = {"PATH": "/usr/local/bin:/usr/bin:/usr/sbin:/bin:/sbin"}
        result = subprocess.run(
            arguments, input=input_text, capture_output=True, text=True, env=environment
        )
        if result.returncode != 0:
            raise CommandError(f"{name}: {script}: {result.stderr}")
        return result.stdout

    def write_file(self, name, path, text):
        self.run_script(name, f"rm -f {path}; cat > {path}; chmod 755 {path}", text)

    def stop_machines(self):
        for name, process in self.processes.items():
            if name in self.pids:
                print(self.run_script(name, "tail -v -n 15 /run/*.log || true"))
            process.communicate()
