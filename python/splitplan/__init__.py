"""Joins local files and data frames to the tables of a splitplan cluster."""

from splitplan.connection import connect

__all__ = ["connect"]
