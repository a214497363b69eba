"""What the disks must hold. A census maps each node to its files, as OWNER/HASH."""

from collections import Counter, defaultdict


def holders(census, name):
    return {node for node, files in census.items() if any(file.endswith(name) for file in files)}


def sites_with(census, name):
    return {node.split("/")[0] for node in holders(census, name)}


def outputs_short_of_copies(history, census):
    for job in history.kept():
        for part in job.parts or []:
            if len(sites := sites_with(census, part)) < 2 and not history.is_doomed(job):
                yield f"part {part[:12]} of job {job.id} is only at {sorted(sites)}"


def outputs_short_of_nodes(history, census):
    """Two of a part's sites must have it on two nodes, or on their only one."""
    sizes = Counter(node.split("/")[0] for node in census)
    for job in history.kept():
        for part in job.parts or []:
            sites = Counter(node.split("/")[0] for node in holders(census, part))
            if len(sites) >= 2 and sum(nodes >= min(2, sizes[site]) for site, nodes in sites.items()) < 2:
                yield f"part {part[:12]} of job {job.id} is on too few nodes: {dict(sites)}"


def short_of_copies(history, census):
    yield from outputs_short_of_copies(history, census)
    yield from outputs_short_of_nodes(history, census)
    for site in {node.split("/")[0] for node in census}:
        local = {node: files for node, files in census.items() if node.startswith(site + "/")}
        for split in {file for files in local.values() for file in files if file.startswith("load")}:
            if len(nodes := holders(local, split)) < min(len(local), 3):
                yield f"split {split} is only on {sorted(nodes)}"


def copies(census):
    """For each file, how many nodes of each site have it."""
    counts = defaultdict(Counter)
    for node, files in census.items():
        for file in files:
            counts[file][node.split("/")[0]] += 1
    return counts


def surplus(census):
    """Input belongs on three nodes of a site, and output on two nodes at each of two sites."""
    for file, sites in copies(census).items():
        if max(sites.values()) > 3 if file.startswith("load") else max(len(sites), *sites.values()) > 2:
            yield file, dict(sites)


def safety(census, last):
    """The counts that no deletion may lower. A site that gives up an output by the `last` census has none."""
    counts, staying = Counter(), copies(last)
    for file, sites in copies(census).items():
        is_input = file.startswith("load")
        if not is_input:
            counts[file, "sites"] = min(len(sites), 2)
        for site, nodes in sites.items():
            if is_input or (site in staying[file] and len(staying[file]) <= 2):
                counts[file, f"nodes of {site}"] = min(nodes, 3 if is_input else 2)
    return counts


def leftovers(_, census):
    for node, files in census.items():
        if files:
            yield f"{node} still has {len(files)} files, such as {files[0]}"
