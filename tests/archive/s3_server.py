"""Runs Ceph's S3 gateway on loopback, with a monitor and one storage daemon, which uses memory."""

import socket
import subprocess
import uuid
from contextlib import ExitStack

from archive_support import find_free_ports, run_process, wait_until

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test/secret+key"
CONFIG = """
[global]
fsid = {cluster_id}
mon host = [v2:127.0.0.1:{monitor_port}]
public addr = 127.0.0.1
cluster addr = 127.0.0.1
ms bind msgr1 = false
ms mon client mode = crc
auth cluster required = none
auth service required = none
auth client required = none
run dir = {directory}
crash dir = {directory}
admin socket =
log file = {directory}/$name.log
mon cluster log file = {directory}/cluster.log
mon data = {directory}/monitor
mon data avail crit = 0
osd data = {directory}/storage
osd objectstore = memstore
osd check max object name len on startup = false
osd crush chooseleaf type = 0
osd pool default size = 1
osd pool default pg num = 1
rgw data = {directory}
rgw frontends = beast endpoint=127.0.0.1:{gateway_port}
"""


class S3Server(ExitStack):
    """Leaving the context kills its processes."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.cluster_id = uuid.uuid4()
        self.monitor_port, self.gateway_port = find_free_ports(2)
        self.endpoint = f"http://127.0.0.1:{self.gateway_port}"
        (directory / "ceph.conf").write_text(CONFIG.format_map(vars(self)))

    def run_program(self, *arguments):
        subprocess.run([*arguments, "--conf", self.directory / "ceph.conf"], check=True, timeout=300)

    def start_daemon(self, *arguments):
        return self.enter_context(
            run_process(*arguments, "--foreground", "--conf", self.directory / "ceph.conf")
        )

    def start_storage(self):
        monitor_options = ["--id=a", f"--public-addrv=[v2:127.0.0.1:{self.monitor_port}]"]
        self.run_program("ceph-mon", "--mkfs", *monitor_options)
        self.start_daemon("ceph-mon", "--id=a")
        storage_id = str(uuid.uuid4())
        (self.directory / "storage").mkdir()
        self.run_program("ceph", "osd", "new", storage_id)
        self.run_program("ceph-osd", "--id=0", "--mkfs", "--osd-uuid", storage_id)
        self.start_daemon("ceph-osd", "--id=0")
        credentials = ["--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY]
        self.run_program("radosgw-admin", "user", "create", "--uid=test", "--display-name=test", *credentials)

    def start_server(self):
        self.gateway = self.start_daemon("radosgw")
        wait_until(self.is_listening, timeout=300)

    def is_listening(self):
        assert self.gateway.poll() is None, (self.directory / "client.admin.log").read_text()
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.gateway_port)) == 0

    def send_request(self, method, target, *curl_options):
        options = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
        options += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--noproxy", "*"]
        options += ["--header", "Content-Type: application/xml", "--request", method, *curl_options]
        command = ["curl", "--silent", "--fail-with-body", *options, f"{self.endpoint}/{target}"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def create_bucket(self, name):
        self.send_request("PUT", name)

    def kill_server(self):
        self.gateway.kill()
        self.gateway.wait()
