"""Sends signed S3 requests with curl."""

import subprocess


def send_s3_request(config, method, key, content=b""):
    command = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--request", method]
    command += ["--aws-sigv4", f"aws:amz:{config['region']}:s3", "--data-binary", "@-"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += ["--user", f"{config['access_key_id']}:{config['secret_access_key']}"]
    command += [f"{config['endpoints'][0]}/{config['bucket']}/{key}"]
    return subprocess.run(command, input=content, stdout=subprocess.PIPE, check=True).stdout
