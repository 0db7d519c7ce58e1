"""splitplan.connect() must accept the parameters that DuckDB accepts (C6)."""

from collections import namedtuple

import numpy
import pytest


class AttributeDict(dict):
    __getattr__ = dict.__getitem__


def bind_parameters(cluster, sql, parameters):
    with cluster.connect_client(memory_limit="3GB", max_temp_directory_size="1GB") as connection:
        return connection.execute(sql, parameters).fetchall()


@pytest.mark.parametrize("field_name", ["flat", pytest.param("base", id="control")])
def test_named_tuple(small_cluster, field_name):
    tariff = namedtuple("Tariff", [field_name, "per_kg"])(40, 2)
    assert bind_parameters(small_cluster, "SELECT ? + ?", tariff) == [(42,)]


@pytest.mark.parametrize("dict_type", [AttributeDict, pytest.param(dict, id="control")])
def test_dict_with_attribute_access(small_cluster, dict_type):
    assert bind_parameters(small_cluster, "SELECT $kg", dict_type(kg=42)) == [(42,)]


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_matrix_and_flat_iterator(small_cluster):
    array = numpy.array([[40, 2]], dtype=object)
    assert bind_parameters(small_cluster, "SELECT ? + ?", array.flat) == [(42,)]
    assert bind_parameters(small_cluster, "SELECT ?", [numpy.matrix(array)]) == [([[40, 2]],)]
