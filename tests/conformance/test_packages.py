"""The examples, unit tests and generated code of the libraries in clients/."""

import pytest
from documentation import BLOCKS
from driver import wait_until
from installation import PACKAGED_LIBRARIES
from local_cluster import SOURCE_DIRECTORY
from wallet import WalletRun

pytestmark = pytest.mark.libraries(*PACKAGED_LIBRARIES)


def test_unit_tests(installation):
    installation.run_unit_tests()


def test_example_of_the_manual(installation, cluster):
    output = installation.run_program(*installation.build_manual_example(), *cluster.endpoints, niceness=0)
    assert output == BLOCKS[f"{installation.main_file}-output"]


def test_wallet_pays_once_through_faults(installation, cluster):
    def wait_for_payments():
        # That is more than were in flight.
        expected_count = wallet.get_confirmed_count() + 200
        wait_until(lambda: wallet.get_confirmed_count() >= expected_count)

    command = installation.build_wallet()
    for fault in ("kill", "pause", "isolate"):
        with WalletRun(command, installation.environment, 300, 50, cluster.endpoints) as wallet:
            wait_for_payments()
            cluster.run_command("cluster", "fault", fault, "virginia")
            wait_for_payments()
            cluster.run_command("cluster", "up")


# Each prints the error of a wallet without a client.
NEGATIVE_PAYMENTS = {
    "go": """package main
import "fmt"
func main() { fmt.Println(wallet{}.transferMoney(nil, payment{"id", "ann", "ben", -5})) }
""",
    "typescript": """import { Wallet } from "./wallet.mjs";
const payment = { id: "id", payer: "ann", payee: "ben", amount: -5 };
new Wallet(undefined as never).transferMoney(payment).catch(console.log);
""",
    "java": """class Main {
  public static void main(String[] arguments) {
    try {
      new Wallet(null).transferMoney(new Wallet.Payment("id", "ann", "ben", -5));
    } catch (IllegalArgumentException exception) {
      System.out.println(exception);
    }
  }
}
""",
}


def test_wallet_refuses_a_negative_amount(installation, tmp_path):
    main_path = tmp_path / installation.main_file
    main_path.write_text(NEGATIVE_PAYMENTS[installation.name])
    wallet_paths = (installation.library_directory / "examples/wallet").glob("[Ww]allet.*")
    command = installation.build_program("negative_payment", [main_path, *wallet_paths])
    assert "must be positive" in installation.run_program(*command)


@pytest.mark.libraries("go")
def test_generated_code_is_current(installation, tmp_path):
    def read_files(directory):
        return {path.name: path.read_bytes() for path in (directory / "clients/go/tidelinepb").iterdir()}

    installation.run_program(SOURCE_DIRECTORY / "scripts/generate-stubs.sh", tmp_path)
    is_current = read_files(tmp_path) == read_files(SOURCE_DIRECTORY)
    assert is_current, "run scripts/generate-stubs.sh"


@pytest.mark.libraries("go")
def test_go_stubs_of_the_manual_compile(installation):
    stubs = f"STUBS={installation.project_directory}/go/src"
    installation.run_program(
        "env", stubs, "sh", "-ec", BLOCKS["generate-go-stubs"], directory=SOURCE_DIRECTORY
    )
    installation.run_program("go", "build", "example.com/payments/tidelinepb")


@pytest.mark.libraries("typescript")
def test_node_stub_client_of_the_manual(installation, cluster):
    variables = [
        f"NODE_PATH={installation.project_directory}/node_modules",
        f"ENDPOINT={cluster.endpoints[0]}",
    ]
    command = ["env", *variables, "node", "--eval", BLOCKS["stub-client.js"]]
    # The example makes one send.
    wait_until(
        lambda: installation.run_program(*command, directory=SOURCE_DIRECTORY, niceness=0) == "COMMITTED\n"
    )
    assert cluster.run_command("lookup", "erin", "order10001") == "committed\n"
