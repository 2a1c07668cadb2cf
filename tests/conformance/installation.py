"""Installs a library outside the checkout by the commands of the manual, and builds programs with it."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from documentation import BLOCKS
from local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY

DRIVER_DIRECTORY = Path(__file__).parent / "drivers"
WALLET_DIRECTORY = SOURCE_DIRECTORY / "examples/wallet_traffic"


class Installation:
    def __init__(self, directory):
        self.directory = directory
        self.environment = dict(os.environ)

    def run_program(self, *command, directory=None, niceness=10):
        """The default niceness keeps compilers from delaying the real-time tests of other suites."""
        process = subprocess.run(
            ["nice", f"--adjustment={niceness}", *command],
            cwd=directory or self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
        )
        assert process.returncode == 0, process.stdout + process.stderr
        return process.stdout


class CppInstallation(Installation):
    """The drivers of C++ and Python use the checkout. Only their wallets use an installed package."""

    def build_driver(self):
        return [BUILD_DIRECTORY / "test_programs/conformance_driver"]

    def build_wallet(self):
        shutil.copytree(WALLET_DIRECTORY, self.directory / "wallet")
        prefix = self.directory / "prefix"
        self.run_program("cmake", "--install", BUILD_DIRECTORY / "src/client", "--prefix", prefix)
        options = ["-G", "Ninja", "-DCMAKE_BUILD_TYPE=Release", f"-DCMAKE_PREFIX_PATH={prefix}"]
        self.run_program("cmake", "-S", "wallet", "-B", "build", *options)
        self.run_program("cmake", "--build", "build")
        return [self.directory / "build/wallet-traffic"]


class PythonInstallation(Installation):
    def build_driver(self):
        self.environment["PYTHONPATH"] = str(SOURCE_DIRECTORY / "python")
        return [sys.executable, "-B", DRIVER_DIRECTORY / "driver.py"]

    def build_wallet(self):
        # pip writes build files beside the sources, so it gets a copy.
        shutil.copytree(SOURCE_DIRECTORY / "python", self.directory / "python")
        self.environment |= {"PYTHONPATH": "", "VENV": str(self.directory / "venv")}
        self.run_program("sh", "-ec", BLOCKS["install-python"])
        return [self.directory / "venv/bin/python", shutil.copy(WALLET_DIRECTORY / "main.py", self.directory)]


class PackageInstallation(Installation):
    """A library in clients/. Its build_program takes source files, and returns the command that runs them."""

    def __init__(self, directory):
        super().__init__(directory)
        # A build writes beside the sources, so it gets a copy.
        ignored = shutil.ignore_patterns("node_modules", "dist", "generated", "target")
        for path in ("proto", f"clients/{self.name}"):
            shutil.copytree(SOURCE_DIRECTORY / path, directory / "checkout" / path, ignore=ignored)
        self.library_directory = directory / "checkout/clients" / self.name
        self.project_directory = directory / "project"
        self.project_directory.mkdir()
        self.environment["TIDELINE"] = str(directory / "checkout")
        self.install_library()

    def run_manual_block(self, name):
        return self.run_program("sh", "-ec", BLOCKS[name], directory=self.project_directory)

    def copy_sources(self, name, sources):
        program_directory = self.project_directory / name
        program_directory.mkdir()
        return [shutil.copy(source, program_directory) for source in sources]

    def build_driver(self):
        return self.build_program("driver", (DRIVER_DIRECTORY / self.name).iterdir())

    def build_wallet(self):
        return self.build_program("wallet", (self.library_directory / "examples/wallet").iterdir())

    def build_manual_example(self):
        (self.directory / self.main_file).write_text(BLOCKS[self.main_file])
        return self.build_program("example", [self.directory / self.main_file])


class GoInstallation(PackageInstallation):
    name = "go"
    main_file = "main.go"

    def install_library(self):
        self.run_manual_block("install-go")
        self.environment |= {"GO111MODULE": "off", "GOPATH": f"{self.project_directory}/go:/usr/share/gocode"}

    def build_program(self, name, sources):
        program = self.directory / name
        flags = ["-race"] if name == "driver" else []
        self.run_program("go", "build", *flags, "-o", program, *self.copy_sources(name, sources))
        return [program]

    def run_unit_tests(self):
        self.run_program("go", "test", "-race", "tideline.example/tideline")


class TypeScriptInstallation(PackageInstallation):
    name = "typescript"
    main_file = "main.mts"

    def install_library(self):
        self.environment |= {"npm_config_prefer_offline": "true", "npm_config_audit": "false"}
        (self.project_directory / "package.json").write_text("{}")
        self.run_manual_block("install-typescript")

    def build_program(self, name, sources):
        modules = self.library_directory / "node_modules"
        if typed_sources := [path for path in self.copy_sources(name, sources) if path.endswith(".mts")]:
            options = ["--strict", "--module", "node16", "--typeRoots", modules / "@types", "--types", "node"]
            self.run_program(modules / ".bin/tsc", *options, *typed_sources)
        return ["node", "--throw-deprecation", self.project_directory / name / "main.mjs"]

    def run_unit_tests(self):
        self.run_program("npm", "test", directory=self.library_directory)


class JavaInstallation(PackageInstallation):
    name = "java"
    main_file = "Main.java"

    def install_library(self):
        self.environment[
            "MAVEN_OPTS"
        ] = f"-Dmaven.repo.local={self.directory}/repository -XX:TieredStopAtLevel=1"
        self.run_manual_block("install-java")
        (self.project_directory / "pom.xml").write_text(
            "<project><modelVersion>4.0.0</modelVersion><groupId>example</groupId>"
            "<artifactId>payments</artifactId><version>1</version>"
            f"<dependencies>{BLOCKS['maven-dependency']}</dependencies></project>"
        )
        goal = ["org.codehaus.mojo:exec-maven-plugin:3.1.0:exec", "-Dexec.executable=echo"]
        self.run_maven(self.project_directory, *goal, "-Dexec.args=%classpath", "-Dexec.outputFile=classpath")
        self.class_path = (self.project_directory / "classpath").read_text().strip()
        self.run_manual_block("java-tls-on-debian")
        self.class_path += ":/usr/share/java/netty-tcnative.jar"

    def run_maven(self, directory, *arguments):
        settings = self.library_directory / "debian-settings.xml"
        return self.run_program(
            "mvn", "--batch-mode", "--settings", settings, *arguments, directory=directory
        )

    def build_program(self, name, sources):
        options = ["-cp", f"{self.class_path}:{self.project_directory / name}"]
        self.run_program("javac", *options, *self.copy_sources(name, sources))
        return ["java", f"-Djava.library.path={self.project_directory}", *options, "Main"]

    def run_unit_tests(self):
        self.run_maven(self.library_directory, "surefire:test", "-DfailIfNoTests")


INSTALLATIONS = {
    "cpp": CppInstallation,
    "python": PythonInstallation,
    "go": GoInstallation,
    "typescript": TypeScriptInstallation,
    "java": JavaInstallation,
}
PACKAGED_LIBRARIES = [name for name, cls in INSTALLATIONS.items() if issubclass(cls, PackageInstallation)]
