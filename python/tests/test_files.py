import tempfile
import unittest
from pathlib import Path

from twinstep.files import Pack


class Packs(unittest.TestCase):
    def test_an_executable_file_has_the_pack_that_the_command_line_makes(self):
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "a")
            file.write_bytes(b"x")
            file.chmod(0o755)
            self.assertEqual(Pack(file).sha256, "b9e950cc194bef4a07b98d140159c91f492a8e39a5747953cf9c63d2895ab714")
