"""A resend that adds `id_partition` is confirmed as a duplicate, but that partition does not store the id.

Input:    a payment without id_partition; its resend with the order's partition as id_partition; a look-up in
          the partition that the result names; a retry with the same id and id_partition from another wallet.
          With --control the first send has the id_partition too.
Expected: the look-up finds the commit, and the retry is an id conflict (docs/api.md, "Request ids").
Got:      the look-up finds nothing, and the shop is paid twice.
"""


from harness import IS_CONTROL, Cluster, describe_result, exit_with_verdict
from tideline import Committed, Transaction

ORDER_OPTIONS = {"request_id": "order-1", "id_partition": "oregon/order-1"}


def make_payment(payer):
    return Transaction().add(payer, "balance", -30, min=0).add("tokyo/shop", "balance", 30)


with Cluster(memory="256MiB") as cluster:
    client = cluster.create_client()
    client.execute(Transaction().put("virginia/card", "balance", 100).put("virginia/savings", "balance", 100))
    first_options = ORDER_OPTIONS if IS_CONTROL else {"request_id": "order-1"}
    client.execute(make_payment("virginia/card"), **first_options).require_commit()
    resend = client.execute(make_payment("virginia/card"), **ORDER_OPTIONS).require_commit()
    look_up = client.look_up(resend.id_partition, resend.request_id)
    retry = client.execute(make_payment("virginia/savings"), **ORDER_OPTIONS)
    balance = client.execute(Transaction().get("tokyo/shop", "balance")).require_commit().values[0]
exit_with_verdict(
    not isinstance(look_up, Committed) or balance != 30,
    (
        f"the resend names {resend.id_partition}, where the look-up is {describe_result(look_up)}; "
        f"the retry from another wallet is {describe_result(retry)}; the shop has {balance}, "
        "expected 30"
    ),
)
