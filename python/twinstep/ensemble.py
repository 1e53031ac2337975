"""The NetCDF files of many jobs, as one xarray dataset."""

import math
import re

from .errors import Invalid, NotFound

_PACKING = ("dtype", "scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned", "least_significant_digit", "units")

# Python also reads 1_2 as a number.
_NUMERAL = re.compile(r"[-+.0-9eE]+")


def combine(outputs, file, parameters, grid, preprocess):
    """outputs are the jobs' folders. See Client.dataset for the rest."""
    import xarray  # which the rest of the client does not need

    if not outputs:
        raise NotFound("no job has an output")
    given = {path: parameters[path.name] if parameters else _parameters_in(path.name) for path in outputs}
    names = list(given[outputs[0]])
    if odd := [path.name for path in outputs if set(given[path]) != set(names)]:
        raise Invalid(f"{odd[0]} has other parameters than {outputs[0].name}: pass parameters=")
    columns = {name: [given[path][name] for path in outputs] for name in names}
    if not parameters:
        columns = {name: _numbers_if_all_are(texts) for name, texts in columns.items()}
    if grid and (not names or len(set(zip(*columns.values()))) < len(outputs)):
        raise Invalid("a grid needs jobs that differ in their parameters: pass parameters=")

    members = []
    for path in outputs:
        with xarray.open_dataset(_netcdf_file(path, file)) as member:
            members.append((preprocess(member) if preprocess else member).load())
    if taken := [name for name in ["job", *names] if name in members[0].variables or name in members[0].dims]:
        raise Invalid(f"the files already have something called {taken[0]}: rename it with preprocess=")
    for path, member in zip(outputs, members):
        if odd := sorted(set(member.variables) ^ set(members[0].variables)):
            raise Invalid(f"only one of {outputs[0].name} and {path.name} has {odd[0]}: add it or drop it with preprocess=")
        # xarray would repeat a member's values along a dimension that it lacks.
        if odd := [name for name in member.variables if set(member[name].dims) != set(members[0][name].dims)]:
            raise Invalid(f"{odd[0]} has other dimensions in {path.name} than in {outputs[0].name}: reshape it or drop it with preprocess=")
        if odd := [name for name in member.variables if _units(member[name]) != _units(members[0][name])]:
            raise Invalid(f"{odd[0]} has other units in {path.name} than in {outputs[0].name}: convert it with preprocess=")
    # Members whose axes differ are an error, and never padded with NaN.
    dataset = xarray.concat(members, "job", data_vars="all", coords="different", compat="equals", join="exact", combine_attrs="drop_conflicts")
    _unpack_where_members_differ(dataset, members)
    jobs = [path.name for path in outputs]
    dataset = dataset.assign_coords({name: ("job", values) for name, values in columns.items()})
    if not grid:
        return dataset.assign_coords(job=jobs).sortby(names or "job")
    if len(names) == 1:
        return dataset.swap_dims(job=names[0]).sortby(names)
    return dataset.set_index(job=names).unstack("job").sortby(names)


def _units(variable):
    """A time that xarray has decoded has none left, and can be joined with any other."""
    return [str(variable.attrs.get(key)) for key in ("units", "calendar")]


def _parameters_in(job):
    """Reads a name such as `twinstep sweep` gives: seed=7,wind=100."""
    parameters = {}
    for name, value in (part.split("=", 1) for part in job.split(",") if "=" in part):
        if name in parameters:
            raise Invalid(f"the name {job} has two parameters called {name}: pass parameters=")
        parameters[name] = value
    return parameters


def _unpack_where_members_differ(dataset, members):
    """The dataset has the first member's encoding, by which the others' values might not fit in a file."""
    for name, variable in dataset.variables.items():
        packings = {repr([member[name].encoding.get(key) for key in _PACKING]) for member in members if name in member.variables}
        if len(packings) > 1:
            variable.encoding = {key: value for key, value in variable.encoding.items() if key not in _PACKING}


def _numbers_if_all_are(texts):
    if not all(map(_NUMERAL.fullmatch, texts)):
        return texts
    for number in (int, float):
        try:
            values = [number(text) for text in texts]
        except ValueError:
            continue
        if all(map(math.isfinite, values)):
            return values
    return texts


def _netcdf_file(output, pattern):
    found = sorted(output.glob(pattern)) if output.is_dir() else []
    if len(found) != 1:
        raise NotFound(f"{len(found)} files of {output.name} match {pattern}, and exactly one must")
    return found[0]
