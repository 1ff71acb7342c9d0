"""Generates the message types before a build from the repository. A source distribution already has them."""

import os
import subprocess

from setuptools import setup

if os.path.isdir("../generate"):
    subprocess.run(["go", "generate", "../generate"], check=True)
setup()
