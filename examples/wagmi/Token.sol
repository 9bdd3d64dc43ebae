// SPDX-License-Identifier: MIT
pragma solidity ^0.8.20;

/// The contract that the example reads. Token.hex is its runtime code, from solc 0.8 with the optimizer.
contract Token {
    error NoPrice(uint256 code);

    string public constant symbol = "LEO";
    uint256 public totalSupply;
    mapping(address => uint256) public balanceOf;

    /// Mints `amount` to `account`, and sends it the attached ether.
    function mint(address account, uint256 amount) external payable {
        totalSupply += amount;
        balanceOf[account] += amount;
        payable(account).transfer(msg.value);
    }

    function getPrice() external pure returns (uint256) {
        revert NoPrice(7);
    }
}
