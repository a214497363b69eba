"""What the disks must hold. A census maps each node to its files, as OWNER/HASH."""


def holders(census, name):
    return {node for node, files in census.items() if any(file.endswith(name) for file in files)}


def sites_with(census, name):
    return {node.split("/")[0] for node in holders(census, name)}


def outputs_short_of_copies(history, census):
    for job in history.kept():
        for part in job.parts or []:
            if len(sites := sites_with(census, part)) < 2 and not history.is_doomed(job):
                yield f"part {part[:12]} of job {job.id} is only at {sorted(sites)}"


def short_of_copies(history, census):
    yield from outputs_short_of_copies(history, census)
    for site in {node.split("/")[0] for node in census}:
        local = {node: files for node, files in census.items() if node.startswith(site + "/")}
        for split in {file for files in local.values() for file in files if file.startswith("load")}:
            if len(nodes := holders(local, split)) < min(len(local), 3):
                yield f"split {split} is only on {sorted(nodes)}"


def leftovers(_, census):
    for node, files in census.items():
        if files:
            yield f"{node} still has {len(files)} files, such as {files[0]}"
