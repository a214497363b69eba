"""Prints the sites that the manifests of some jobs name for each part. `braid get` would read the parts too, and so find their rot.

    python manifests.py PROFILE JOB...

It runs in a site's network. A job for which no node answers is left out.
"""

import base64
import contextlib
import http.client
import json
import re
import socket
import ssl
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT = 2  # Seconds.


def get_output(profile, address, job):
    authority = textwrap.dedent(re.search(r"(?s) *-----BEGIN.*END CERTIFICATE-----", profile)[0])
    token, (host, port) = re.search(r"token: (.*)", profile)[1], address.split(":")
    with contextlib.closing(http.client.HTTPConnection("braid")) as call:
        plain = socket.create_connection((host, port), TIMEOUT)
        call.sock = ssl.create_default_context(cadata=authority).wrap_socket(plain, server_hostname="braid")
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
        call.request("POST", "/braid.v1.Braid/GetOutput", json.dumps({"job": job}), headers)
        return json.load(call.getresponse())


def sites_of_parts(profile, job):
    for address in re.findall(r"(?m)^- (.*)", profile):
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            output = get_output(profile, address, job)
            return {
                f"{output['job']['attempt']}/{base64.b64decode(part['file']['hash']).hex()}": part["sites"]
                for part in output.get("parts", [])
            }
    return {}


if __name__ == "__main__":
    text = Path(sys.argv[1]).read_text()
    with ThreadPoolExecutor(8) as pool:
        for parts in pool.map(lambda job: sites_of_parts(text, job), sys.argv[2:]):
            print(json.dumps(parts), flush=True)
